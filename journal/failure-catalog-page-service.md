# Known failures of page services

Tests are in `crates/layers/tests/store` (layers), `crates/pg-ingest/tests/ingest` (ingest),
`crates/pg-redo/tests/after_images` (redo) and `crates/bunting/tests/exactness` (cluster).

| Failure | Why not here | Test |
|---|---|---|
| The durable position advances after a failed flush | It is a field of the manifest that names the flushed run | layers: `ingest_and_reads_continue_in_an_outage_and_nothing_counts_as_durable` |
| A delayed DELETE removes a newer layer with the same key | A key has a generation and a random nonce, and is never reused | layers: `reads_match_the_oracle_through_crashes_takeovers_splits_and_store_faults` |
| A compaction that reruns after a crash overwrites layers | Its output has new keys, and one manifest swap publishes it | The same, with crashes |
| Two owners write one shard's metadata | The manifest changes by compare-and-swap, and a higher generation fences | layers: `owner_that_resumes_a_compaction_after_a_takeover_changes_nothing`, `lower_assignment_generation_never_displaces_a_higher_one` |
| Deltas are applied across a newer image | A read stops at a key's newest base | ingest: every `follows_*` test compares pages read through empty caches with stock recovery. `holds_the_versions_of_a_sorted_list` covers the memtable |
| A lock record's cleared visibility-map bit is missed | Heap flags yield deltas of the map | ingest: `follows_visibility_map_changes`; cluster: `pg_visibility` at every cut |
| Truncation zeroes a whole visibility-map page | Only the removed blocks' bits are cleared | ingest: `follows_extension_truncation_and_drops`, `follows_a_visibility_map_across_its_page_boundary` |
| Multixact members are zero, and the test compares two wrong copies | The oracle is stock recovery | ingest: `follows_transaction_status_and_multixacts` |
| The next multixact is wrong after wraparound | Comparisons are modulo 2^32 | ingest: `follows_wraparound_and_truncation_across_it`; cluster: `branches_across_wraparound_and_at_slru_boundaries_equal_stock_recovery` |
| `pg_xact` truncation is wrong across wraparound | The range is split at the wraparound | The same two, with cuts on both sides of the truncation |
| A compute cannot start because `pg_xact` is too short | A boot lists each SLRU through the page of its next entry | The cluster test above cuts just before a new page of each SLRU |
| A commit record's optional sections are misparsed | The parser must consume the main data exactly, or ingest stops | cluster: `make test-cuts` ingests both suites and compares visible rows; ingest: `ingests_everything_before_an_invalid_record` |
| Extension breaks after a drop, a truncation or skipped blocks | Sizes are versioned, and a tombstone hides lost blocks | ingest: `follows_extension_truncation_and_drops` (hash indexes extend sparsely), `follows_database_creation_removal_and_relation_maps` (a reused OID) |
| Each drop rewrites the relation directory | A change is one 13-byte delta | ingest: `aborts_100_000_creations_with_a_constant_cost_for_each` |
| One tenant's reads use up the node | Reading tenants share the pages in flight, and each can have a rate limit | `crates/page-node/src/admission.rs`: `divides_the_pages_in_flight_between_the_reading_tenants`, `delays_reads_past_the_rate_and_refuses_a_long_queue` |

## Values that depend on batch boundaries

After the inexact restore in `layer-layout.md`, a review of d91c9ab traced what a cut and a boot state read.
It found no other wrong answer.

| Value | Differs between two ingests of one log | Why the answer does not |
|---|---|---|
| Record index | In LSN and content | Two ingests join only where both start an append. A chunk carries its start, so a gap is an error. A child's first chunk hides its parent's records past the branch point |
| Commit-time index, and its expiry | In key, LSN and content | Every entry is a true upper bound. Without one the search walks back through the record index, or fails |
| Pages, SLRUs, directory, databases | No | Each version has its record's LSN, and ingest resumes from stored values only |
| History and activity | Yes | Neither a cut nor a boot reads them |
| The search's upper bound | Not stored | It is the quorum's head, or an archived position with a later commit time, unless the instant precedes the branch |

`crates/pg-ingest/tests/ingest/randomized_cuts.rs` compares `find_cut`, `find_boundary` and the boot state's next
transaction ID with a synthetic log of commits and padding. It uses shard 0 with random batch sizes, late flushes,
splits, horizons, branch points inside chunks and rebuilt runs, and no object-store errors. This table is from its
prototype, which could also collect garbage during a rebuild.

| Code | Seeds | Wrong answers | Seeds with an error |
|---|---|---|---|
| d91c9ab: 456,416 samples, 970 fenced owners, 509 splits, 2,358 rebuilds | 286 | 0 | 0 |
| Without its changes to `publish.rs` and `manifest.rs` | 132 | 0 | 61 |
| d91c9ab, with garbage collection during rebuilds | 186 | 0 | 1 |

### Rebuilds across the horizon

That review left two cases. In both, cuts and boots in up to 256 KiB of log above the horizon failed with
`no chunk covers`, no repair started, and ingest could not resume if the log ended there.
`crates/pg-ingest/tests/ingest/rebuilds.rs` reproduces each, and fails with that error without its fix.

| Case | Cause | Fix |
|---|---|---|
| The horizon moves into a run during its rebuild | The summary there has the old run's chunk, and the rebuilt chunk that spans the horizon is hidden | Garbage collection waits for the rebuild, which first fences the previous owner |
| A branch's first run and the summary inside it are both lost, after the run's upper part was rewritten | The recomputed summary has a rebuilt chunk, which ends before the upper part's first chunk starts | The rebuild also stores the chunk that starts one record below the boundary. No ingest's spanning chunk can end later |

The first attempt at the first test passed without the fix. The run was intact, so compaction rewrote its upper
part before the rebuild finished. The case needs damage that the rewrite meets and the summary does not.

| Other option | Verdict |
|---|---|
| Check the boundaries when the rebuilt run is published, and start again if they changed | No: once the horizon is inside a run, a second rebuild is refused unless it is the branch's first run |
| Rebuild the upper part too, with a chunk that starts at the boundary | No: a later summary or a thinned pin within the old chunk can depend on that chunk, and cannot be rebuilt |
| Refuse to recompute a summary from a rebuilt run | No: that loses the branch instead of 256 KiB |
| Fill a gap from the log during a read | No: a pin outlives its log |

### The permanent test

It runs 16 seeds in under 15 s of CPU time. A seed fixes the actions and the log, but not the timing of compaction.

| Code | Failed runs | Failure |
|---|---|---|
| d91c9ab | 0 of 120 | |
| Without its change to `publish.rs` | 5 of 5 | A compaction thread panics on versions out of order |
| Without its changes to `publish.rs` and `manifest.rs` | 5 of 5 | `no chunk covers` |
| d91c9ab, if a rebuild may also use batches of 1 to 4 records | 1 of 48 | `TimeExpired` for a retained time |

The last row matches a limit of the search. A summary keeps the commit-time entry of a chunk that a rebuild then
splits, and the search read at most 64 chunks back from that entry. A chunk of 200 records that was rebuilt in
batches of 1, 2 or 3 records gave this error with each of four logs; batches of 4 or 20 did not. The test was first
narrowed to larger batches, but a quiet tenant's archive objects can be that small. The search now ends only after
it has also passed 512 KiB of log, and the test rebuilds in batches as small as one record.
