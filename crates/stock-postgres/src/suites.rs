//! PostgreSQL's own test suites, from the distribution's source package.

use crate::run_command;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const FETCH_SCRIPT: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../scripts/fetch-postgresql-tests"
);

/// Returns the directory of the suites and the server's headers. Downloads them on first use.
pub fn prepare_test_sources() -> PathBuf {
    run_command(Command::new(FETCH_SCRIPT).arg(crate::find_test_installation().pg_config)).into()
}

/// Compiles a library for the server. `arguments` are the C source and further compiler options.
pub fn compile_library(arguments: &[&str], output_path: &Path) {
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-D_GNU_SOURCE", "-I"]);
    compiler.arg(prepare_test_sources().join("include"));
    run_command(compiler.args(arguments).arg("-o").arg(output_path));
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suite {
    Regression,
    Isolation,
}

impl Suite {
    /// Returns the names of the suite's directory, driver program and schedule.
    fn get_file_names(self) -> [&'static str; 3] {
        match self {
            Self::Regression => ["regress", "pg_regress", "parallel_schedule"],
            Self::Isolation => ["isolation", "pg_isolation_regress", "isolation_schedule"],
        }
    }

    /// Copies the suite below `parent_directory`, where a server of any user can read and write it,
    /// and removes `excluded_tests` from its schedule. Downloads the suites on first use.
    pub fn install_files(self, parent_directory: &Path, excluded_tests: &[&str]) -> InstalledSuite {
        let [name, _, schedule_name] = self.get_file_names();
        let source = prepare_test_sources().join(name);
        let directory = parent_directory.join(name);
        run_command(Command::new("cp").arg("-r").args([&source, &directory]));
        fs::create_dir_all(directory.join("results")).unwrap();
        // psql and the server both write this file, and may run as different users.
        fs::write(directory.join("results/psql-output1"), "").unwrap();
        let mut schedule = String::new();
        for line in fs::read_to_string(source.join(schedule_name))
            .unwrap()
            .lines()
        {
            let mut tests: Vec<_> = line
                .strip_prefix("test:")
                .unwrap_or_default()
                .split_whitespace()
                .collect();
            tests.retain(|test| !excluded_tests.contains(test));
            if !tests.is_empty() {
                schedule += &format!("test: {}\n", tests.join(" "));
            }
        }
        fs::write(directory.join(schedule_name), schedule).unwrap();
        run_command(Command::new("chmod").args(["-R", "a+rwX"]).arg(&directory));
        InstalledSuite {
            suite: self,
            directory,
        }
    }
}

pub struct InstalledSuite {
    suite: Suite,
    directory: PathBuf,
}

impl InstalledSuite {
    /// Replaces SQL in the script of `test` and in its echo, if this version has that test.
    pub fn replace_text(&self, test: &str, old_text: &str, new_text: &str) {
        for name in [
            format!("sql/{test}.sql"),
            format!("specs/{test}.spec"),
            format!("expected/{test}.out"),
        ] {
            let path = self.directory.join(name);
            if let Ok(text) = fs::read_to_string(&path) {
                fs::write(path, text.replace(old_text, new_text)).unwrap();
            }
        }
    }

    /// Returns the absolute path of the driver.
    pub fn get_program(&self) -> PathBuf {
        let [name, program, _] = self.suite.get_file_names();
        let library_directory = crate::query_pg_config("--pkglibdir");
        library_directory
            .join("pgxs/src/test")
            .join(name)
            .join(program)
    }

    /// Runs the suite with `driver`, a command of [`Self::get_program`] that is aimed at a server.
    /// Returns the driver's output and the differences as the error if a test fails.
    pub fn run_tests(&self, driver: &mut Command) -> Result<(), String> {
        let [_, _, schedule_name] = self.suite.get_file_names();
        for (option, path) in [
            ("--bindir=", &*crate::PROGRAM_DIRECTORY),
            ("--inputdir=", &self.directory),
            ("--outputdir=", &self.directory),
            ("--dlpath=", &self.directory),
            ("--schedule=", &self.directory.join(schedule_name)),
        ] {
            driver.arg(OsString::from_iter([option.as_ref(), path.as_os_str()]));
        }
        let output = driver
            .output()
            .unwrap_or_else(|error| panic!("{driver:?}: {error}"));
        if output.status.success() {
            return Ok(());
        }
        let differences = fs::read(self.directory.join("regression.diffs")).unwrap_or_default();
        let report = [output.stdout, output.stderr, differences].concat();
        Err(String::from_utf8_lossy(&report).into_owned())
    }
}
