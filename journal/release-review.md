# Release review

A model that wrote none of the product read it against the source of what it relies on: `object_store`
0.14.3, PostgreSQL 15.20, and the kernel's rules for `fsync` and `rename`. S3's behaviour was taken
from its documentation as `object_store` quotes it; nothing ran against Amazon S3.

## Faults found

Each test fails without its fix and passes with it.

| Fault | Fix | Test |
|---|---|---|
| Early lock release showed a commit that was not durable. An index on a whole-row expression lists column 0, which no update lists, so the update did not count as a key change. A scan for the old key then found nothing and did not wait | Such an index makes every update a removal | `any_update_changes_the_key_of_an_index_on_the_whole_row` |
| With `HTTP_PROXY` set, requests to a loopback object store went to the proxy, and `bunting up` failed. Every other HTTP client had been exempted; the one inside `object_store` had not | An explicit proxy that excludes loopback, the only switch that the crate offers | `loopback_traffic_ignores_a_proxy_in_the_environment` |
| A tenant's token could create a successor during its revocation, through a controller with a cached record | The compare-and-swap checks the caller's token, and also the limit of 100 | `token_cannot_create_a_successor_during_its_revocation` |
| A request was authenticated before its body arrived, so it could run up to 10 s after a revocation | The body is received first | `request_whose_body_arrives_after_the_revocation_is_refused` |
| A password rotation succeeded while a silent host kept the previous password. It updated only the computes that hosts listed | Every live branch is updated or fenced, or the rotation fails | `rotation_fails_while_…`, `rotation_fences_…` |
| With no controller, a proxy's cached route started a suspended compute with the previous password | The host remembers the latest verifier | `cached_route_does_not_bring_the_previous_password_back` |
| The fence of a deleted branch was never retried | A visit 10 s later repeats it, as for a promotion | `a_deletion_is_fenced_after_its_controller_has_died` |
| A distant expiry counted as the tenant's next cleanup, and postponed it | Only a visit within the window counts | `a_distant_expiry_does_not_postpone_cleanup` |
| An expiry that passed before its catalog write was missed | A second visit after the write | `an_expiry_that_passes_before_its_catalog_write_takes_effect` |

One more has no test, because its window is a second: another controller accepted a deleted tenant's
tokens for a new tenant of the same name. The deletion now waits until cached records have expired.

Most of these have one cause: a decision made on a cached record, or on a list from which silent
nodes were left out, and then treated as final.

A second review covered the boot state, WAL other than page changes, the stored formats and the manual.

| Fault | Fix | Test |
|---|---|---|
| A copy or a crash reissued up to 32 sequence values that commits had stored. `CREATE DATABASE`, `SET LOGGED`, and `ALTER SEQUENCE` with `START` or `AS` log a sequence's current value, but keep its count of values logged in advance | These commands wait for a checkpoint, after which `nextval` logs again | `storage/sequences.rs`: five cases, all failing before |
| The manual tells users to edit a repair script, but values held raw line breaks. Converting line endings or trimming lines changed the restored text without a message | Control characters are escaped | `a_script_restores_the_same_values_after_an_editor_has_saved_it`. The fault was reproduced with psql, not with this test |
| The check of conditional writes counted a write that timed out as refused. Found by reading | It needs the store's refusal | `write_without_a_response_is_no_refusal` |

By its source, stock PostgreSQL has the sequence fault too, but after a crash only until its next
checkpoint writes the page. Here no page ever reaches storage except through the log. Resetting the count
in each affected buffer would avoid the checkpoint, but would have to find every sequence of a database
that the backend is not connected to. Ingest cannot correct the value, because the increment is in a catalog.

The template's format was undocumented, and listed as a layer. No fixture held a deleted tenant, a
tombstone, or most optional fields of the catalog. The fixture test now also checks that the stored
cluster has objects of each kind, and reads its history. [eviction.md](eviction.md) has the tests that
now prove the pins of speculative tokens and vacuum cycle IDs.

## Liveness

After a flush was found to spin on a closed branch, a third review read every asynchronous loop and
`select!`, and the servers' locks, semaphores and task flags. It found no second loop that never yields.

| Fault | Fix | Test |
|---|---|---|
| `CREATE DATABASE … STRATEGY FILE_COPY` of more than 32 MiB could stop ingest on a whole page node. The copy's buffered reads were not polled while its first append waited for memory, and their views retained the flushed memtables. It needs the lineage's memtables to exceed their budget, as after a memory deficit | Each read is a task | `copy_completes_while_its_source_exceeds_the_write_buffer`: timed out in 6 of 6 runs before. On one thread the reads complete in groups of four, and none is pending at that append |
| A relayed session with a paused host stayed open after its branch was deleted, and asked a controller four times a second. Only a move ended it | An unknown branch ends it too | `relayed_session_with_a_paused_host_ends_once_its_branch_is_deleted` |
| A failed inherited summary had no retry delay, so every read started it again | Its flag is reset with the job's claims | `reads_repeat_a_failed_inherited_summary_only_after_a_delay` |
| A panic in a task left its waiters blocked until the process restarted: a tenant's catalog queue or maintenance, and a compute's supervisor, WAL shipping or page tasks. No cause of such a panic is known | Each catches the panic and fails its work | `change_that_panics_does_not_block_later_changes`. The compute's three were checked with temporarily injected panics: a client timed out without the fix, and reconnected with it. Maintenance was only read |
| An archiver read the clock twice per round. If its deadline passed in between, it waited without a timer, until another member took over or a restore asked for an upload | One reading | None: found by reading, and a test cannot advance the clock between two statements |

One lost wake-up was found by reading, and left. If an operator terminates a compute's barrier worker, its
successor does not know the pending barriers. The pages behind them are spilled instead of dropped until the
compute restarts. Repeating the request would be unsafe, because a reply does not name its epoch.

## Read without a finding

| Area | Checked |
|---|---|
| Conditional writes | The crate's own retries are off. It maps 409 to `AlreadyExists`, which the client tells from 412 and retries. A 404 on `If-Match` becomes a false precondition. A hedged or repeated write never reports a definite conflict |
| Listing and deletion | Continuation, at most 1,000 keys per `DeleteObjects`, and errors for single keys inside a 200 response |
| Log journal | Direct synchronous writes into zero-filled files, directory flushes after each rename, no retry after a failed write, erasure of a torn batch, and the control file's update before a segment is recycled |
| Local object store | File flush, rename and directory flush under the key's lock |
| Catalog | Changes are idempotent, a refusal rests on a fresh read, and no body repeats |
| Early lock release | Cursors, subtransactions, partitions, inheritance, triggers, function calls, parallel workers, notifications and unlogged tables |
| Privileges | What CREATEROLE can grant in PostgreSQL 15, and the superuser's session in a database that the tenant configures |
| Boot | The checkpoint's counters, the control file, and the WAL page and segment headers before the record |
| Counters and SLRUs | The epoch, reserved IDs at wraparound, multixact records out of order, and which segments a truncation keeps |
| The cut | Every optional section of commit and abort records, and timestamps out of log order |
| Relations and databases | Truncation of each fork, drops at commit and abort, and both strategies of `CREATE DATABASE` |
| Restart record | A kill between any two of its writes, a failed write, and the order of journal write, record and reply |

A wrong guess: a `LIMIT` that ends a scan between a row's old and new version looked like a leak. The
rows that it returns are a valid answer both before and after the pending commit. Another: ingest
does not truncate free-space maps, so a map can name a block past the end. PostgreSQL has checked for
that since 15.7, and a compute host requires 15.13.

## The last changes

Every product change from `0380e6b` to `945f9d7` was read for deadlocks under the memory limits, lost
wake-ups, durability and fencing.

| Finding | Result |
|---|---|
| After an interrupted promotion, a new branch could take the promoted branch's previous name, and its writes reached `main`. A second promotion also left the first one's replaced branch reachable | Both reproduced and fixed ([control-state.md](control-state.md)) |
| One paused page node could hold all of a log node's response memory, and idle streams allocated a buffer at each poll | Found by reading, and fixed |
| In an outage, many tenants' stalled reads can delay scans of cached pages | Found by reading. Later [reproduced and fixed](memory-budget.md#cached-reads-behind-stalled-ones) |
| If both an epoch's history run and the summary after it are lost, their rebuild may leave a gap of up to 256 kB in the record index. Cuts there fail, and are never wrong | Found by reading. Later [reproduced and fixed](failure-catalog-page-service.md#rebuilds-across-the-horizon) |

## As a new user

PostgreSQL was already installed, so its installation by `make` was not exercised.

| Check | Result |
|---|---|
| `make demo` and the README's commands in a fresh clone of `8d4d2dc`, as root and as an ordinary user | Pass |
| `cargo install --git`, then the commands of `docs/recovery.md` and `docs/cli.md` with the checkout moved away, as both | Pass |
| A certificate and a key with other line endings, encodings and white space | 10 of 11 variants of each work. An empty file is refused by name |
| A repair script, likewise | Four variants changed data silently before the fix, and none after it |
| `make test` on `d91c9ab` as an ordinary user | 536 of 537 |
| The same on `d73b718`, with that test corrected | 537 of 537 |

The failure was in `owner_that_resumes_a_compaction_after_a_takeover_changes_nothing`, which then failed in 4
of 400 runs. Once, as in the suite, garbage remained: an old owner's upload had landed after the test's only
orphan sweep, and a second sweep deleted it. Three times the new owner's ingest failed, because since
`d91c9ab` a late flush closes its handle. The test now waits for the old node's requests, and reopens
only if the stored position has advanced. It passed 1,264 runs of 1,264.

## Left as it is

- The S3 client uses path-style addresses and static keys. It has no session tokens, and no multipart
  upload, because layers and the archive are cut into objects far below the limit of one PUT.
- The status 409 is recognized by the text of `object_store`'s error. A test of the local store covers it.
- Each change of an expiry leaves an empty object until its due time, bounded only by the request rate.
- Each deletion of a branch now causes a maintenance visit of its tenant, at most one per 10 s.
- A local cluster's `cluster.json` and the restart record in shared memory have a version and no checksum.
- Constructors, and methods that act on the whole value, are one verb whose noun is their type, as in `Branch::open`
  and `Frame::encode`.
