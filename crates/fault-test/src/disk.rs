//! Damage to the data directory of a node that is down.

use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, ensure};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::record::report_progress;

const BLOCK_SIZE: usize = 4096;

pub fn erase_directory(directory: &Path) -> anyhow::Result<()> {
    report_progress(&format!("  erase {}", directory.display()));
    std::fs::remove_dir_all(directory).with_context(|| format!("cannot remove {directory:?}"))
}

pub async fn copy_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    let mut command = tokio::process::Command::new("cp");
    command.args(["-a", "--sparse=always"]);
    let status = command.args([source, destination]).status().await?;
    ensure!(status.success(), "cannot copy {source:?}: {status}");
    Ok(())
}

/// Flips one bit in each of up to `bit_count` blocks of each file. Skips blocks that are all zero,
/// which are preallocated space.
pub fn flip_bits(directory: &Path, bit_count: usize, rng: &mut impl Rng) -> anyhow::Result<()> {
    for entry in walkdir::WalkDir::new(directory) {
        let entry = entry?;
        if !entry.file_type().is_file() || rng.random_bool(0.3) {
            continue;
        }
        let content = std::fs::read(entry.path())?;
        let blocks = content.chunks(BLOCK_SIZE).enumerate();
        let used_blocks = blocks.filter(|(_, block)| block.iter().any(|&byte| byte != 0));
        let file = std::fs::File::options().write(true).open(entry.path())?;
        for (block_index, block) in used_blocks.choose_multiple(rng, bit_count) {
            let used_length = block.iter().rposition(|&byte| byte != 0).unwrap_or(0) + 1;
            let offset = block_index * BLOCK_SIZE + rng.random_range(0..used_length);
            let byte = content[offset] ^ (1 << rng.random_range(0..8));
            file.write_all_at(&[byte], offset as u64)?;
            let path = entry.path().display();
            report_progress(&format!("  flip a bit at offset {offset} of {path}"));
        }
    }
    Ok(())
}
