//! The crates that decide know nothing of HTTP servers or the REST API, and undo's planner has no I/O.

use std::process::Command;

const HTTP_CRATES: &[&str] = &["api", "axum", "axum-core"];
const FORBIDDEN_CRATES: [(&str, &[&str]); 4] = [
    ("control-protocol", HTTP_CRATES),
    ("log-protocol", HTTP_CRATES),
    ("pg-diff", HTTP_CRATES),
    ("undo-plan", &["tokio", "pg-session"]),
];

#[test]
fn protocol_crates_depend_on_neither_axum_nor_the_rest_api() {
    for (name, forbidden_crates) in FORBIDDEN_CRATES {
        let output = Command::new(env!("CARGO"))
            .args([
                "tree",
                "--frozen",
                "--edges=normal",
                "--prefix=none",
                "--package",
                name,
            ])
            .current_dir(env!("CARGO_MANIFEST_DIR"))
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        let tree = String::from_utf8(output.stdout).unwrap();
        let dependencies = Vec::from_iter(tree.lines().filter_map(|line| line.split(' ').next()));
        assert!(dependencies.contains(&"types"), "{tree}");
        for forbidden in forbidden_crates {
            assert!(
                !dependencies.contains(forbidden),
                "see `cargo tree --edges=normal --package {name} --invert {forbidden}`"
            );
        }
    }
}
