//! A busy compute's shared memory moves to huge pages.

use crate::{check_table, create_tenant, load_table};
use test_cluster::{TestCluster, query_i64, wait_until};

fn supports_collapse() -> bool {
    let read_text = |path| std::fs::read_to_string(path).unwrap_or_default();
    let mode = read_text("/sys/kernel/mm/transparent_hugepage/shmem_enabled");
    let release = read_text("/proc/sys/kernel/osrelease");
    let version = release
        .split('.')
        .map_while(|part| part.parse::<u32>().ok());
    !mode.is_empty() && !mode.contains("[deny]") && version.ge([6, 1])
}

fn read_huge_mapped_kilobytes(pid: i64) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).unwrap();
    let (_, rest) = text.split_once("ShmemPmdMapped:").unwrap();
    rest.split_whitespace().next().unwrap().parse().unwrap()
}

#[tokio::test]
async fn used_shared_buffers_become_huge_pages() {
    const ROW_COUNT: u64 = 40_000;
    if !supports_collapse() {
        return eprintln!("skipped: this kernel cannot collapse shared memory");
    }
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_SHARED_BUFFERS", "256MiB")
        .start()
        .await;
    let (_main, client) = create_tenant(&cluster).await;
    let pid = query_i64(&client, "SELECT pg_backend_pid()::bigint").await;
    load_table(&client, "", "items", ROW_COUNT).await;
    wait_until("the backend maps 16 MiB of huge pages", async || {
        check_table(&client, "items", ROW_COUNT).await;
        read_huge_mapped_kilobytes(pid) >= 16 << 10
    })
    .await;
    // The buffers that the table does not fill stay unallocated.
    assert!(read_huge_mapped_kilobytes(pid) < 128 << 10);
}
