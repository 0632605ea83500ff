//! Runs each file in `cases` as one test. `docs/internals/undo-scenarios.md` describes their format.

mod parser;
mod runner;

use libtest_mimic::{Arguments, Trial};
use std::path::Path;
use std::process::ExitCode;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/undo_scenarios");

fn main() -> ExitCode {
    let directory = Path::new(DIRECTORY).join("cases");
    let entries = walkdir::WalkDir::new(&directory).sort_by_file_name();
    let paths = entries.into_iter().map(|entry| entry.unwrap().into_path());
    let trials = paths
        .filter(|path| path.extension().is_some_and(|it| it == "scenario"))
        .filter_map(|path| create_trial(&directory, &path));
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit_code()
}

/// Returns `None` if the file lacks the case that `BUNTING_TEST_CASE` names.
fn create_trial(directory: &Path, path: &Path) -> Option<Trial> {
    let name = path.strip_prefix(directory).unwrap().with_extension("");
    let name = name.to_str().unwrap().replace('/', "::");
    let mut file = parser::parse_files(&[&Path::new(DIRECTORY).join("common.scenario"), path]);
    if let (Ok(file), Ok(selected)) = (&mut file, std::env::var("BUNTING_TEST_CASE")) {
        file.cases.retain(|case| case.name == selected);
        file.cases.first()?;
    }
    Some(Trial::test(name, move || {
        let file = file.map_err(|error| format!("{error:#}"))?;
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime
            .enable_all()
            .build()?
            .block_on(runner::run_file(&file));
        Ok(())
    }))
}
