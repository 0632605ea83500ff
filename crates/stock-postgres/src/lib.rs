//! A stock PostgreSQL server as the oracle of tests. It listens only on a socket in its own
//! temporary directory. Every function panics on failure.

mod data_files;
mod suites;
pub mod workloads;

pub use data_files::mask_obsolete_gist_flag;
pub use pg_installation::get_test_version as get_version;
pub use suites::{InstalledSuite, Suite, compile_library, prepare_test_sources};

use pg_boot::ControlFile;
use pg_wal::{CheckPoint, MajorVersion, layout};
use std::fs;
use std::io::Write;
use std::ops::Range;
use std::os::unix::{fs::MetadataExt, process::CommandExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use tempfile::TempDir;
use types::{LogPoint, Lsn, Timestamp};

/// PostgreSQL refuses to run as root, so a test that does runs it as `nobody`.
const UNPRIVILEGED_ID: u32 = 65_534;

const CHECKPOINT_RECORD_BYTES: u32 = 114;

/// No background process changes data, and no WAL segment is removed.
const BASE_SETTINGS: &str = "
listen_addresses = ''
fsync = off
full_page_writes = off
autovacuum = off
max_logical_replication_workers = 0
wal_keep_size = 100GB
wal_init_zero = off
";

static PROGRAM_DIRECTORY: LazyLock<PathBuf> = LazyLock::new(|| query_pg_config("--bindir"));

fn find_test_installation() -> pg_installation::Installation {
    pg_installation::find_installation(&[], Some(get_version())).unwrap()
}

fn query_pg_config(option: &str) -> PathBuf {
    find_test_installation().query_directory(option).unwrap()
}

/// Returns the trimmed standard output of a command that must succeed.
pub fn run_command(command: &mut Command) -> String {
    let output = command
        .output()
        .unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let stdout = String::from_utf8_lossy(&output.stdout);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {stdout}{stderr}");
    stdout.trim().to_owned()
}

/// Dropping it kills the server and deletes its files.
pub struct StockPostgres {
    directory: TempDir,
    user_id: Option<u32>,
    superuser: &'static str,
}

impl StockPostgres {
    fn create_empty() -> Self {
        let directory = TempDir::with_prefix("stock-postgres-").unwrap();
        let is_root = directory.path().metadata().unwrap().uid() == 0;
        let user_id = is_root.then_some(UNPRIVILEGED_ID);
        std::os::unix::fs::chown(&directory, user_id, user_id).unwrap();
        Self {
            directory,
            user_id,
            superuser: "postgres",
        }
    }

    /// Runs `initdb`. `settings` are lines of `postgresql.conf`. The server is not started.
    pub fn initialize(settings: &str) -> Self {
        let server = Self::create_empty();
        let arguments = [
            "--username=postgres",
            "--auth=trust",
            "--no-sync",
            "--locale=C",
            "-EUTF8",
        ];
        let checksum_option = (get_version() >= MajorVersion::V18).then_some("--no-data-checksums");
        run_command(
            server
                .build_command("initdb")
                .args(arguments)
                .args(checksum_option),
        );
        server.add_settings(&format!("{BASE_SETTINGS}{settings}"));
        server
    }

    pub fn add_settings(&self, settings: &str) {
        let path = self.get_data_directory().join("postgresql.conf");
        let mut file = fs::File::options().append(true).open(path).unwrap();
        writeln!(file, "{settings}").unwrap();
    }

    /// Copies the data directory of a stopped server.
    pub fn copy(&self) -> Self {
        let mut copy = Self::create_empty();
        copy.superuser = self.superuser;
        let paths = [self.get_data_directory(), copy.get_data_directory()];
        run_command(Command::new("cp").arg("-a").args(paths));
        copy
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.path().join("data")
    }

    /// Returns the directory of the socket, which the server's user can write to.
    pub fn get_socket_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns a command that is aimed at this server. `program` is one of PostgreSQL's programs
    /// or an absolute path.
    pub fn build_command(&self, program: impl AsRef<Path>) -> Command {
        let mut command = Command::new(PROGRAM_DIRECTORY.join(program));
        command
            .env_clear()
            .current_dir(&self.directory)
            .envs(std::env::vars_os().filter(|(name, _)| name == "PATH"))
            .envs([("PGUSER", self.superuser), ("PGDATABASE", "postgres")])
            .env("PGHOST", self.get_socket_directory())
            .env("PGDATA", self.get_data_directory());
        if let Some(user_id) = self.user_id {
            command.uid(user_id).gid(user_id);
        }
        command
    }

    pub fn start(&self) {
        let options = format!("-k '{}'", self.get_socket_directory().display());
        let arguments = ["start", "--timeout=300", "--log=server.log", "-o", &options];
        let output = self
            .build_command("pg_ctl")
            .args(arguments)
            .output()
            .unwrap();
        assert!(output.status.success(), "start failed: {}", self.read_log());
    }

    pub fn stop(&self) {
        run_command(self.build_command("pg_ctl").args(["stop", "--timeout=300"]));
    }

    pub fn read_log(&self) -> String {
        let log = fs::read(self.directory.path().join("server.log")).unwrap_or_default();
        String::from_utf8_lossy(&log).into_owned()
    }

    /// Runs a psql script, which stops at the first error, and returns its unaligned output.
    pub fn run_sql(&self, script: &str) -> String {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(script.as_bytes()).unwrap();
        std::io::Seek::rewind(&mut file).unwrap();
        let arguments = ["-XAtq", "--set=ON_ERROR_STOP=1"];
        run_command(self.build_command("psql").args(arguments).stdin(file))
    }

    /// Runs `suite`, with `driver_arguments` for its driver. Every test must pass.
    pub fn run_suite(&self, suite: Suite, driver_arguments: &[&str]) {
        let suite = suite.install_files(self.directory.path(), &[]);
        let result = suite.run_tests(
            self.build_command(suite.get_program())
                .args(driver_arguments),
        );
        result.unwrap_or_else(|report| panic!("{report}"));
    }

    /// Returns the record boundary at which the next record will be inserted.
    pub fn get_insert_boundary(&self) -> Lsn {
        let position = self.run_sql("SELECT pg_current_wal_insert_lsn() - '0/0'");
        layout::get_boundary_before(Lsn(position.parse().unwrap()))
    }

    fn get_control_path(&self) -> PathBuf {
        self.get_data_directory().join("global/pg_control")
    }

    fn read_control_file(&self) -> ControlFile {
        ControlFile::decode(&fs::read(self.get_control_path()).unwrap()).unwrap()
    }

    pub fn read_checkpoint(&self) -> CheckPoint {
        self.read_control_file().get_checkpoint()
    }

    /// Returns the end of the shutdown checkpoint of a stopped server.
    pub fn read_log_end(&self) -> LogPoint {
        let last_record_lsn = self.read_checkpoint().redo_lsn;
        LogPoint {
            lsn: layout::get_record_end(last_record_lsn, CHECKPOINT_RECORD_BYTES),
            last_record_lsn,
            max_commit_time: Timestamp::ZERO,
        }
    }

    /// Returns the file in `pg_wal` that contains the byte at `lsn`.
    pub fn get_segment_path(&self, lsn: Lsn) -> PathBuf {
        self.get_data_directory()
            .join("pg_wal")
            .join(layout::format_segment_name(lsn))
    }

    /// Returns WAL that the server has written to its files.
    pub fn read_wal(&self, range: Range<Lsn>) -> Vec<u8> {
        let first_segment = layout::get_segment_start(range.start);
        let segments = (first_segment.0..range.end.0).step_by(layout::SEGMENT_BYTES as usize);
        let mut wal = Vec::new();
        for segment in segments {
            wal.extend(fs::read(self.get_segment_path(Lsn(segment))).unwrap());
        }
        wal.truncate(range.end.bytes_since(first_segment) as usize);
        wal.split_off(range.start.bytes_since(first_segment) as usize)
    }

    /// Returns a stopped copy of this stopped server after crash recovery of `wal`, which starts
    /// at [`Self::read_log_end`]. No session has connected to the copy.
    pub fn recover_copy(&self, wal: &[u8]) -> Self {
        let copy = self.copy();
        let start_lsn = self.read_log_end().lsn;
        let first_segment = layout::get_segment_start(start_lsn);
        let mut log = self.read_wal(first_segment..start_lsn);
        log.extend(wal);
        for (index, bytes) in log.chunks(layout::SEGMENT_BYTES as usize).enumerate() {
            let path = copy.get_segment_path(first_segment + index as u64 * layout::SEGMENT_BYTES);
            let mut file = fs::File::create(&path).unwrap();
            file.write_all(bytes).unwrap();
            file.set_len(layout::SEGMENT_BYTES).unwrap();
            std::os::unix::fs::chown(path, self.user_id, self.user_id).unwrap();
        }
        let mut control_file = copy.read_control_file();
        control_file.set_in_production();
        fs::write(copy.get_control_path(), control_file.encode()).unwrap();
        copy.start();
        copy.stop();
        copy
    }
}

impl Drop for StockPostgres {
    fn drop(&mut self) {
        if self.get_data_directory().join("postmaster.pid").exists() {
            // The server may have exited by itself.
            let _ = self
                .build_command("pg_ctl")
                .args(["stop", "--mode=immediate"])
                .output();
        }
    }
}
