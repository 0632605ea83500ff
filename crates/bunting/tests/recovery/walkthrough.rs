//! Runs the commands of `docs/recovery.md` and of the pages that continue it, and compares their
//! output with the documented one.

use test_cluster::{TestCluster, get_binary_path};

const DOCUMENT: &str = concat!(
    include_str!("../../../../docs/recovery.md"),
    include_str!("../../../../docs/undo-conflicts.md"),
    include_str!("../../../../docs/promotion.md"),
);

/// Times, log positions and URLs differ from run to run.
fn is_variable(word: &str) -> bool {
    word.contains("2027") || word.starts_with("0/") || word.starts_with("postgresql://")
}

#[tokio::test]
async fn the_documented_commands_print_the_documented_output() {
    let cluster = TestCluster::start().await;
    let path = format!(
        "{}:{}",
        get_binary_path().parent().unwrap().display(),
        std::env::var("PATH").unwrap()
    );
    // Each of the document's variable words, with the word that this run printed for it.
    let mut substitutions: Vec<(&str, String)> = Vec::new();
    let (mut stdout, mut command_count) = (String::new(), 0);
    for block in DOCUMENT.split("```").skip(1).step_by(2) {
        match block.split_once('\n').unwrap() {
            ("sh", script) => {
                let script = substitutions
                    .iter()
                    .fold(script.to_owned(), |script, (old, new)| {
                        script.replace(old, new)
                    });
                let mut command = tokio::process::Command::new("sh");
                command
                    .args(["-ec", &script])
                    .env("PATH", &path)
                    .env("BUNTING_DATA_DIR", cluster.get_data_directory());
                command
                    .env_remove("BUNTING_API_URL")
                    .env_remove("BUNTING_API_TOKEN")
                    .env("PSQLRC", "/dev/null");
                let output = command
                    .current_dir(cluster.get_scratch_directory())
                    .output()
                    .await
                    .unwrap();
                assert!(
                    output.status.success(),
                    "{script}{}",
                    String::from_utf8_lossy(&output.stderr)
                );
                (stdout, command_count) =
                    (String::from_utf8(output.stdout).unwrap(), command_count + 1);
            }
            ("text", expected) => {
                let (words, expected_words) =
                    (stdout.split_whitespace(), expected.split_whitespace());
                assert_eq!(
                    words.clone().count(),
                    expected_words.clone().count(),
                    "printed:\n{stdout}documented:\n{expected}"
                );
                for (word, expected_word) in words.zip(expected_words) {
                    if is_variable(expected_word) {
                        substitutions.push((
                            expected_word.trim_end_matches('.'),
                            word.trim_end_matches('.').to_owned(),
                        ))
                    } else {
                        assert_eq!(
                            word, expected_word,
                            "printed:\n{stdout}documented:\n{expected}"
                        )
                    }
                }
            }
            _ => {}
        }
    }
    assert!(command_count >= 10);
}
