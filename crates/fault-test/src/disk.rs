//! Damage to the data directory of a node that is down.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::record::report_progress;

const BLOCK_SIZE: usize = 4096;

pub fn erase_directory(directory: &Path) -> anyhow::Result<()> {
    report_progress(&format!("  erase {}", directory.display()));
    std::fs::remove_dir_all(directory).with_context(|| format!("cannot remove {directory:?}"))
}

/// Invalidates the record that the log node of `directory` keeps in shared memory.
pub fn imitate_reboot(directory: &Path) -> anyhow::Result<()> {
    let path = directory.join("journal/run");
    report_progress(&format!("  erase {}", path.display()));
    std::fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))
}

pub async fn copy_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    let mut command = tokio::process::Command::new("cp");
    command.args(["-a", "--sparse=always"]);
    let status = command.args([source, destination]).status().await?;
    ensure!(status.success(), "cannot copy {source:?}: {status}");
    Ok(())
}

/// Flips bits in the files of `directory` that differ from those in `old_copy`. A flip in the last
/// written blocks looks like a torn write, although the node may have acknowledged them.
pub fn flip_bits(directory: &Path, old_copy: &Path, rng: &mut impl Rng) -> anyhow::Result<()> {
    let mut changed_files = Vec::new();
    for entry in walkdir::WalkDir::new(directory) {
        let path = entry?.into_path();
        if path.is_file() {
            let ranges = find_changed_ranges(&path, &old_copy.join(path.strip_prefix(directory)?))?;
            changed_files.extend((!ranges.is_empty()).then_some((path, ranges)));
        }
    }
    // The file that changed most is always damaged, and each other one sometimes.
    changed_files.sort_by_key(|(_, ranges)| std::cmp::Reverse(ranges.len()));
    ensure!(
        !changed_files.is_empty(),
        "nothing changed in {directory:?}"
    );
    for (index, (path, ranges)) in changed_files.iter().enumerate() {
        if index > 0 && rng.random_bool(0.7) {
            continue;
        }
        let candidates = if rng.random() {
            &ranges[ranges.len().saturating_sub(rng.random_range(1..3))..]
        } else {
            ranges
        };
        let file = std::fs::File::options().read(true).write(true).open(path)?;
        let bit_count = rng.random_range(1..4);
        for range in candidates.choose_multiple(rng, bit_count) {
            let (offset, mut byte) = (rng.random_range(range.clone()) as u64, [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
            let path = path.display();
            report_progress(&format!("  flip a bit at offset {offset} of {path}"));
        }
    }
    Ok(())
}

/// Returns, for each block of `path` that differs from `old_path`, its bytes before trailing zeros.
fn find_changed_ranges(path: &Path, old_path: &Path) -> anyhow::Result<Vec<Range<usize>>> {
    let (content, old_content) = (std::fs::read(path)?, std::fs::read(old_path));
    let old_content = old_content.unwrap_or_default();
    let blocks = (0..).step_by(BLOCK_SIZE).zip(content.chunks(BLOCK_SIZE));
    Ok(blocks
        .filter(|&(start, block)| old_content.get(start..start + block.len()) != Some(block))
        .filter_map(|(start, block)| {
            let last_index = block.iter().rposition(|&byte| byte != 0)?;
            Some(start..start + last_index + 1)
        })
        .collect())
}
