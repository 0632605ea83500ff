# A masked preview showed real values in its statistics

**Found by** an independent model.

**Symptom.** After `SET email = NULL`, `ANALYZE` and `create-token --from`, `pg_stats` on the token's copy had 101 real addresses, from a partial index on `lower(email)`. An emptied inheritance parent and a dropped child leaked too.

**Cause.** `ANALYZE` keeps the previous statistics wherever its sample is empty, or the target is 0. The token's creation covered only wholly empty tables, and trusted the user to have run `ANALYZE`.

**Fix.** The token's creation takes a transaction ID, runs `VACUUM (ANALYZE)`, and deletes every statistics row with an older `xmin`. That needs no list of the ways in which a sample can be empty. The `VACUUM` removes dead index entries, whose keys `EXPLAIN ANALYZE` confirms by counting them.
Where nothing can be written (`--after`, a read-only branch), a check refuses statistics whose `xmin` differs within one table, those of empty tables, and those with a target of 0. The check also refuses an `attmissingval` that no row has.
A token without `is_checked` gets the check at its next copy. The mark is stored from format version 4 on, because 0.2.0 refuses unknown fields.

**Rejected.** Deleting all statistics first leaves the source without any for a while. Hiding old statistics in the shim would cover existing previews, but leaves every preview without plans' estimates.
Clearing `attmissingval` in the catalog would show NULL to an older snapshot, and an unrequested `VACUUM FULL` locks the table. Refusing every vanished default would stop most Django schemas, so empty and fixed-length ones pass.

**What remains.** Previews that exist keep their statistics until they are reset. Inner index pages keep bounds until `REINDEX`. The other `masked-preview-*` entries cover the other stores.

**Cost.** `create-token --from` takes as long as a `VACUUM (ANALYZE)` of the branch. An unchecked token's copy starts a snapshot compute: once, or each time before format version 4.

**Tests.** `preview_shows_no_value_from_before_the_masking`, `token_of_an_earlier_release_copies_only_a_state_without_former_values`.
