//! Runs each file in `cases` as one test, and again across a wraparound. `docs/internals/undo-scenarios.md` describes their format.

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
        .flat_map(|path| [false, true].map(|wraps| create_trial(&directory, &path, wraps)))
        .flatten();
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit_code()
}

/// Returns `None` if the file lacks the case that `BUNTING_TEST_CASE` names, or has no test that `wraps_around`.
fn create_trial(directory: &Path, path: &Path, wraps_around: bool) -> Option<Trial> {
    let name = path.strip_prefix(directory).unwrap().with_extension("");
    let mut name = name.to_str().unwrap().replace('/', "::");
    let mut file = parser::parse_files(&[&Path::new(DIRECTORY).join("common.scenario"), path]);
    if let (Ok(file), Ok(selected)) = (&mut file, std::env::var("BUNTING_TEST_CASE")) {
        file.cases.retain(|case| case.name == selected);
        file.cases.first()?;
    }
    if wraps_around {
        let file = file.as_mut().ok().filter(|it| !it.advances_counters())?;
        // The library of the counters is compiled for the tests' version.
        if file
            .postgres_version
            .is_some_and(|it| it != test_cluster::get_test_version())
        {
            return None;
        }
        file.insert_wraparound();
        name.insert_str(0, "wraparound::");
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
