//! The dense tenant's table `ledger`, which is much larger than its compute's cache.
//!
//! Each dense writer owns one chain, and one window of rows in each tier. Its transaction with
//! sequence number N gives each window's oldest row the number N and a new random key, and settles
//! one more row in place. A snapshot's `heads` therefore determine every row, so a statement can
//! check any subset of the table. A smaller window's rows are written more often.

use std::time::Duration;

use clap::value_parser;
use rand::random_range;

use crate::record::{ORDINARY_CHAIN_COUNT, TransactionId};
use crate::wait::RECOVERY_TIMEOUT;

/// The ratio of the largest window to each tier's.
const TIER_DIVISORS: [i64; 3] = [1, 8, 64];
/// The rows that one transaction updates.
pub const UPDATED_ROW_COUNT: i64 = TIER_DIVISORS.len() as i64 + 1;
const ORDERED_KEY_COUNT: u128 = 20_000;
const LOOKUP_COUNT: i64 = 128;
const SCANNED_BLOCK_COUNT: i64 = 256;
/// A lower bound.
const ROWS_PER_BLOCK: i64 = 25;
/// A load or a full scan may take this long for each row, in addition to the recovery timeout.
const ROW_TIMEOUT: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Ledger {
    /// Give the first tenant a table of about this many 300-byte rows with random keys; 0 for none
    #[arg(long = "dense-rows", value_name = "N", default_value_t = 200_000)]
    pub requested_row_count: u32,
    /// Number of connections that update that table
    #[arg(long = "dense-writers", value_name = "N", default_value_t = 8, value_parser = value_parser!(u16).range(1..=200))]
    pub writer_count: u16,
    /// The most commits per second of those connections; 0 for no limit
    #[arg(long = "dense-rate", value_name = "N", default_value_t = 1000)]
    pub commit_rate: u32,
}

/// A query, and the integers that it returns in every snapshot.
pub struct LedgerQuery {
    pub sql: String,
    pub expected: Vec<i64>,
}

impl Ledger {
    pub fn get_chain_indexes(self) -> std::ops::Range<usize> {
        ORDINARY_CHAIN_COUNT..ORDINARY_CHAIN_COUNT + usize::from(self.writer_count)
    }

    pub fn get_write_interval(self) -> Duration {
        let duration = Duration::from_secs(self.writer_count.into());
        duration.checked_div(self.commit_rate).unwrap_or_default()
    }

    pub fn get_scan_timeout(self) -> Duration {
        RECOVERY_TIMEOUT + ROW_TIMEOUT * self.requested_row_count
    }

    fn get_window_sizes(self) -> [i64; 3] {
        let size = i64::from(self.requested_row_count) * 7 / 8 / i64::from(self.writer_count);
        TIER_DIVISORS.map(|divisor| size.max(LOOKUP_COUNT) / divisor)
    }

    fn count_rows(self) -> i64 {
        self.get_window_sizes().iter().sum::<i64>() * i64::from(self.writer_count)
    }

    /// The prime factor permutes each window, so that consecutive transactions use distant blocks.
    pub fn format_creation(self) -> String {
        let sizes = self.get_window_sizes();
        let settlement_distance = sizes[0] / 2;
        format!(
            "CREATE TABLE ledger (key uuid NOT NULL, chain int, tier int, sequence bigint,
                 is_settled boolean, payload text) WITH (fillfactor = 90);
             CREATE FUNCTION compute_key(chain int, tier int, sequence bigint) RETURNS uuid
                 IMMUTABLE RETURN md5(((sequence * 4 + tier) * 256 + chain)::text)::uuid;
             CREATE FUNCTION compute_payload(key uuid) RETURNS text
                 IMMUTABLE RETURN encode(sha512(uuid_send(key)) || sha256(uuid_send(key)), 'hex');
             CREATE FUNCTION is_expected(entry ledger, head bigint) RETURNS boolean
                 IMMUTABLE RETURN entry.key = compute_key(entry.chain, entry.tier, entry.sequence)
                     AND entry.payload = compute_payload(entry.key)
                     AND head - entry.sequence BETWEEN 0 AND (ARRAY{sizes:?})[entry.tier] - 1
                     AND entry.is_settled =
                         (entry.tier = 1 AND head - entry.sequence >= {settlement_distance});
             CREATE FUNCTION advance_ledger(chain_index int, id bigint,
                 OUT previous bigint, OUT total_count bigint) LANGUAGE plpgsql AS $$
             DECLARE
                 head bigint;
                 updated_count bigint;
             BEGIN
                 UPDATE heads SET previous_id = transaction_id, transaction_id = id,
                     sequence = sequence + 1 WHERE chain = chain_index
                     RETURNING previous_id, sequence INTO STRICT previous, head;
                 UPDATE ledger SET is_settled = true WHERE is_expected(ledger, head - 1)
                     AND key = compute_key(chain_index, 1, head - {settlement_distance});
                 GET DIAGNOSTICS total_count = ROW_COUNT;
                 FOR number IN 1..cardinality(ARRAY{sizes:?}) LOOP
                     UPDATE ledger SET key = compute_key(chain_index, number, head),
                         payload = compute_payload(compute_key(chain_index, number, head)),
                         sequence = head, is_settled = false
                     WHERE is_expected(ledger, head - 1)
                         AND key = compute_key(chain_index, number, head - (ARRAY{sizes:?})[number]);
                     GET DIAGNOSTICS updated_count = ROW_COUNT;
                     total_count := total_count + updated_count;
                 END LOOP;
             END $$;
             INSERT INTO ledger
                 SELECT key, chain, tier, -age, tier = 1 AND age >= {settlement_distance},
                     compute_payload(key)
                 FROM (SELECT chain, tier::int,
                         generate_series(0, size - 1) * 2147483647::bigint % size AS age
                     FROM heads, unnest(ARRAY{sizes:?}) WITH ORDINALITY tiers (size, tier)
                     WHERE chain >= {ORDINARY_CHAIN_COUNT}) ages,
                     compute_key(chain, tier, -age) key;
             CREATE UNIQUE INDEX ON ledger (key);
             ANALYZE ledger"
        )
    }

    /// Returns the previous head, the compute's ID, and how many rows had their expected content.
    pub fn format_transaction(id: TransactionId, chain_index: usize) -> String {
        format!(
            "BEGIN;
             SELECT previous, (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint,
                 total_count FROM advance_ledger({chain_index}, {id})"
        )
    }

    /// Reads random rows by a nested loop, by an index range and by a range of blocks.
    pub fn build_sample_query(self) -> LedgerQuery {
        let first_age = random_range(0..=self.get_window_sizes()[0] - LOOKUP_COUNT);
        let first_key = rand::random::<u128>();
        let first_block = random_range(0..=self.count_rows() / ROWS_PER_BLOCK);
        let end_block = first_block + SCANNED_BLOCK_COUNT;
        let sql = format!(
            "SELECT count(*) FILTER (WHERE is_expected(ledger, heads.sequence)), count(*)
                 FROM heads, generate_series({first_age}, {first_age} + {LOOKUP_COUNT} - 1) age, ledger
                 WHERE heads.chain = {} AND key = compute_key(heads.chain, 1, heads.sequence - age);
             SELECT count(*) - count(DISTINCT key) FILTER (WHERE is_expected(entry, heads.sequence))
                 FROM (SELECT ledger AS entry, chain, key FROM ledger
                     WHERE key >= '{first_key:032x}' ORDER BY key LIMIT {LOOKUP_COUNT}) entries
                 LEFT JOIN heads USING (chain);
             SELECT count(*) - count(DISTINCT key) FILTER (WHERE is_expected(ledger, heads.sequence))
                 FROM ledger LEFT JOIN heads USING (chain)
                 WHERE ledger.ctid >= '({first_block},0)' AND ledger.ctid < '({end_block},0)'",
            random_range(self.get_chain_indexes())
        );
        let expected = vec![LOOKUP_COUNT, LOOKUP_COUNT, 0, 0];
        LedgerQuery { sql, expected }
    }

    /// Reads the whole table, and then the whole index. Only a bitmap scan avoids a miss for each row,
    /// and `work_mem` keeps its bitmap exact. A bitmap scan ignores the order of the keys, and may ignore
    /// the visibility map, so an index-only scan of a random range is also compared with the table.
    pub fn build_full_query(self) -> LedgerQuery {
        let key_distance = u128::MAX / self.count_rows() as u128;
        let width = key_distance.saturating_mul(ORDERED_KEY_COUNT);
        let first_key = random_range(0..=u128::MAX - width);
        let is_in_range = format!(
            "key BETWEEN '{first_key:032x}' AND '{:032x}'",
            first_key + width
        );
        let sql = format!(
            "
            SET LOCAL enable_seqscan = on;
            SELECT count(*) FILTER (WHERE is_expected(ledger, heads.sequence)), count(*)
                FROM ledger LEFT JOIN heads USING (chain);
            SET LOCAL enable_seqscan = off;
            SET LOCAL enable_sort = off;
            SELECT (ARRAY(SELECT key FROM ledger WHERE {is_in_range} ORDER BY key) =
                (SELECT array_agg(key ORDER BY uuid_send(key))
                    FILTER (WHERE {is_in_range} AND chain >= 0) FROM ledger))::int;
            SET LOCAL enable_indexscan = off;
            SET LOCAL work_mem = '1GB';
            SELECT count(*) FROM ledger WHERE key >= '00000000000000000000000000000000'"
        );
        let row_count = self.count_rows();
        LedgerQuery {
            sql,
            expected: vec![row_count, row_count, 1, row_count],
        }
    }
}
