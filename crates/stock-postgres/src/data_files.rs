//! Reading, replacing and editing the data files of a stopped server.

use crate::{StockPostgres, run_command, workloads::FREEZE_ALL_DATABASES};
use pg_wal::{Encoder, NewRecord, layout, xlog_info};
use std::{fs, os::unix::fs::FileExt, path::Path, process::Command};
use types::Lsn;

impl StockPostgres {
    /// Returns a stopped server with `files`, by relative path, of a server that stopped cleanly.
    /// They must include `global` and `base`. The WAL is recreated from `pg_control`.
    pub fn from_data_files(files: &[(String, impl AsRef<[u8]>)], superuser: &'static str) -> Self {
        let mut server = Self::initialize("");
        server.superuser = superuser;
        let root = server.get_data_directory();
        for directory in ["base", "global"] {
            fs::remove_dir_all(root.join(directory)).unwrap();
        }
        for (path, contents) in files {
            let path = root.join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, contents).unwrap();
        }
        let redo_lsn = server.read_checkpoint().redo_lsn;
        server.write_checkpoint_segment(&server.get_segment_path(redo_lsn));
        if let Some(user_id) = server.user_id {
            let owner = format!("{user_id}:{user_id}");
            run_command(Command::new("chown").args(["-R", &owner]).arg(root));
        }
        server
    }

    /// Returns the relation, SLRU and control files by relative path.
    pub fn read_data_files<T: From<Vec<u8>>>(&self) -> Vec<(String, T)> {
        let (root, mut files) = (self.get_data_directory(), Vec::new());
        let mut directories =
            Vec::from(["global", "base", "pg_xact", "pg_multixact"].map(String::from));
        while let Some(directory) = directories.pop() {
            for entry in fs::read_dir(root.join(&directory))
                .unwrap()
                .map(Result::unwrap)
            {
                let path = format!("{directory}/{}", entry.file_name().display());
                if entry.file_type().unwrap().is_dir() {
                    directories.push(path)
                } else {
                    files.push((path, fs::read(entry.path()).unwrap().into()))
                }
            }
        }
        files
    }

    /// Makes transaction IDs, multixacts and member offsets start a few thousand below 2^32.
    pub fn move_near_wraparound(&self) {
        self.start();
        self.run_sql("ALTER DATABASE template0 ALLOW_CONNECTIONS true");
        self.run_sql(FREEZE_ALL_DATABASES);
        self.stop();
        let [xid, multixact, offset] = [6000, 3000, 9000].map(|distance| u32::MAX - distance);
        run_command(self.build_command("pg_resetwal").args([
            format!("--next-transaction-id={xid}"),
            format!("--oldest-transaction-id={xid}"),
            format!("--multixact-ids={multixact},{multixact}"),
            format!("--multixact-offset={offset}"),
            format!("--pgdata={}", self.get_data_directory().display()),
        ]));
        for (directory, name, page_count) in [
            ("pg_xact", "0FFF", 32),
            ("pg_multixact/offsets", "FFFF", 31),
            ("pg_multixact/members", "14078", 1),
        ] {
            let directory = self.get_data_directory().join(directory);
            fs::rename(directory.join("0000"), directory.join(name)).unwrap();
            let file = fs::File::create(directory.join(name)).unwrap();
            file.set_len(page_count * 8192).unwrap();
        }
        self.start();
        self.run_sql(FREEZE_ALL_DATABASES);
        self.stop();
    }

    /// The checkpoint record must not span two segments.
    fn write_checkpoint_segment(&self, path: &Path) {
        let control_file = self.read_control_file();
        let version = control_file.get_version();
        let system_identifier = control_file.get_system_identifier();
        let checkpoint = self.read_checkpoint();
        let boundary = layout::get_boundary_before(checkpoint.redo_lsn);
        let segment = fs::File::create(path).unwrap();
        segment.set_len(layout::SEGMENT_BYTES).unwrap();
        let write_at = |lsn: Lsn, bytes: &[u8]| {
            segment
                .write_all_at(bytes, lsn.0 % layout::SEGMENT_BYTES)
                .unwrap();
        };
        for page_start in
            [layout::get_segment_start, layout::get_page_start].map(|get| get(boundary))
        {
            let mut header = Vec::new();
            layout::encode_page_header(version, page_start, 0, system_identifier, &mut header);
            write_at(page_start, &header);
        }
        let mut encoder = Encoder {
            version,
            system_identifier,
            boundary,
            last_record_lsn: Lsn::ZERO,
        };
        let record = NewRecord {
            info: xlog_info::CHECKPOINT_SHUTDOWN,
            main_data: &checkpoint.encode(),
            ..NewRecord::default()
        };
        let mut wal = Vec::new();
        encoder.append_record(&record, &mut wal);
        write_at(boundary, &wal);
    }
}

/// Clears `F_TUPLES_DELETED` if `page` is a GiST page. PostgreSQL 15.18 sets that flag, 15.20 does
/// not, and neither reads it. WAL does not name its minor version, so redo never sets it.
pub fn mask_obsolete_gist_flag(page: &mut [u8]) {
    let (special_offset, page_id) = (&page[16..18], &page[8190..]);
    if special_offset == 8176u16.to_le_bytes() && page_id == 0xFF81u16.to_le_bytes() {
        page[8188] &= !0x04;
    }
}
