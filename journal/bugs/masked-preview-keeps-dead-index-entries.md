# A masked preview revealed dead index entries

**Found by** an independent model.

**Symptom.** With `--after`, on a read-only branch, or beside a transaction from before the masking, `EXPLAIN ANALYZE` counted a former key's entries, and revealed BRIN bounds.

**Cause.** The token's creation relied on its own `VACUUM`, which did not run or could not remove those rows. No catalog shows dead entries.

**Fix.** An index entry refers to a line pointer, which `VACUUM` frees last. On the snapshot at the token's start, each table with an index must have as many used pointers as live rows, or the token is refused.
After its own `VACUUM`, the command tries three times, because an autovacuum's snapshot or a pinned page passes. Without that `VACUUM`, any BRIN index is refused.

| Rejected | Why |
|---|---|
| Look for older transactions in `pg_stat_activity` | It lacks the replicas' horizons, and the pages that `VACUUM` skips |
| Require all pages to be all-visible | It refuses tables that were only inserted into |
| `n_dead_tup` | A sample |
| Recompute and compare BRIN summaries | Some operator classes depend on the order of the rows |

**Cost.** Each table with an index is read twice more. A branch whose rows are updated or deleted during the command is refused, and so is a token of 0.2.0 whose start has dead rows.
A `REINDEX` without `VACUUM` is refused too, although its index is clean.

Inner index pages have [a check of their own](masked-preview-keeps-index-bounds.md).

**Tests.** `token_with_a_start_hides_dead_index_entries`, which was an expected failure, `token_is_refused_while_a_transaction_or_a_protection_keeps_dead_index_entries` and `brin_index_hides_its_former_bounds`.
The clean branch of `token_of_an_earlier_release_copies_only_a_state_without_former_values` had dead entries, and is now rewritten after its masking.
