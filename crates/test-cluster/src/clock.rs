//! A wall clock that a test can step while nodes run. Monotonic clocks are not affected.

use std::fs::{File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::process::Command;

use jiff::SignedDuration;
use tempfile::TempDir;

use crate::Builder;

/// The local object store, like S3, rejects a request from a node whose clock is 15 minutes off.
pub struct TestClock {
    offset_file: File,
    environment: [(&'static str, String); 3],
    _directory: TempDir,
}

impl TestClock {
    /// Compiles the preloaded library. The offset starts at zero.
    pub fn create() -> Self {
        let directory = TempDir::with_prefix("bunting-clock-").unwrap();
        let [source, library, offset] = ["clock.c", "clock.so", "offset"]
            .map(|name| directory.path().join(name).display().to_string());
        std::fs::write(&source, include_str!("clock.c")).unwrap();
        let arguments = ["-O2", "-shared", "-fPIC", "-o", &library, &source, "-ldl"];
        let status = Command::new("cc").args(arguments).status().unwrap();
        assert!(status.success(), "cc {arguments:?}: {status}");
        let offset_file = File::create(&offset).unwrap();
        offset_file.set_len(8).unwrap();
        // PostgreSQL may run as another user.
        for path in [directory.path(), library.as_ref(), offset.as_ref()] {
            std::fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
        }
        let inherited = "LD_PRELOAD,BUNTING_TEST_CLOCK".to_owned();
        Self {
            offset_file,
            environment: [
                ("LD_PRELOAD", library),
                ("BUNTING_TEST_CLOCK", offset),
                ("BUNTING_POSTGRES_VARIABLES", inherited),
            ],
            _directory: directory,
        }
    }

    /// Returns the variables that put a node, and its computes, on this clock.
    pub fn get_environment(&self) -> Vec<(&str, &str)> {
        let variables = self.environment.iter();
        variables.map(|(name, value)| (*name, &**value)).collect()
    }

    /// Sets the difference from the machine's clock, at once for every process on this clock.
    pub fn set_offset(&self, offset: SignedDuration) {
        let microseconds = i64::try_from(offset.as_micros()).unwrap();
        self.offset_file
            .write_all_at(&microseconds.to_ne_bytes(), 0)
            .unwrap();
    }
}

impl Builder {
    /// Puts every node and command on `clock`, which must outlive the cluster.
    pub fn with_clock(self, clock: &TestClock) -> Self {
        let variables = clock.get_environment().into_iter();
        variables.fold(self, |builder, (name, value)| {
            builder.with_environment(name, value)
        })
    }
}
