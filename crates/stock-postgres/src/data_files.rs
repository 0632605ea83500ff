//! Starting from another installation's data files.

use crate::{StockPostgres, run_command};
use pg_wal::{Encoder, NewRecord, layout, xlog_info};
use std::{fs, os::unix::fs::FileExt, path::Path, process::Command};
use types::Lsn;

impl StockPostgres {
    /// Returns a stopped server with `files`, by relative path, of a server that stopped cleanly.
    /// They must include `global` and `base`. The WAL is recreated from `pg_control`.
    pub fn from_data_files(files: &[(String, impl AsRef<[u8]>)]) -> Self {
        let server = Self::initialize("");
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

    /// The checkpoint record must not span two segments.
    fn write_checkpoint_segment(&self, path: &Path) {
        let control_file = fs::read(self.get_control_path()).unwrap();
        let system_identifier = u64::from_le_bytes(*control_file.first_chunk().unwrap());
        let checkpoint = self.read_checkpoint();
        let boundary = layout::get_boundary_before(checkpoint.redo_lsn);
        let segment = fs::File::create(path).unwrap();
        segment.set_len(layout::SEGMENT_BYTES).unwrap();
        let write_at = |lsn: Lsn, bytes: &[u8]| {
            (segment.write_all_at(bytes, lsn.0 % layout::SEGMENT_BYTES)).unwrap();
        };
        for page_start in
            [layout::get_segment_start, layout::get_page_start].map(|get| get(boundary))
        {
            let mut header = Vec::new();
            layout::encode_page_header(page_start, 0, system_identifier, &mut header);
            write_at(page_start, &header);
        }
        let mut encoder = Encoder {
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
