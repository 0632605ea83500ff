# A row's history comes from its own pages

## Problem

On a real application, finding when one row had changed took 27 restores. The history must cover the whole window, find a
deleted row by its key alone, and cost what that row's pages cost. The target is the latest 20 versions in 1 s on the dense tenant.

## Finding the versions

Only the chosen option was built. The costs of the others are estimates.

| Option | Cost | Why not |
|---|---|---|
| Scan the change index for the table | The tenant's log: 24 TB a week at 40 MB/s | The cost rule |
| Store an index by key at ingest | A write for each row change, for every tenant | Ingest has no catalog, so it knows no key. Existing history would have none |
| Find the `ctid` in a snapshot, and walk `t_ctid` and the update records | That row's heap pages | A deleted row has no `ctid`, and a walk cannot see an earlier row of the key. Each of rewrite, partition move and reinsertion needs a case of its own |
| **Replay the B-tree leaves that have covered the key, then the heap pages that they name** | Those pages | |

The leaf has had an entry for every tuple with the key, so deletion, reinsertion, partition moves and updates across pages are one case.
A HOT tuple is on the page of its entry. `ctid` chains are never followed.

**Forward, not backward.** A backward walk needs the moment at which a page's *lower* bound changed, which no page stores. A deletion moves
keys to the right sibling when it marks the page half-dead, and touches that sibling only later. Forward, the page's own high key and right link tell everything.
So each window is walked forward, and the windows go backward.

**Windows partition commits, not writes.** The first design carried open transactions from window to window. That is unnecessary: whatever an
open transaction has added or removed is still on its page at the window's start, so each window is complete by itself.

**The cost that remains.** Before a serial key's row exists, the key belongs to the last leaf, which changes with every split. Proving that no row had the key
then would read every leaf that the table has filled. No index answers that, so a request stops after a budget, states how far it is complete, and gives the position
that continues it. The first budget was 64 moves of any kind before an insert. Under churn (ranges deleted, vacuumed and inserted again), 3 of 42 keys then
needed two or three requests. Now only splits of the last leaf count against 64.

## Finding a transaction's commit

The change index is keyed by position, not by transaction. Scanning forward from the write costs the transaction's length. The status in `pg_xact` is a
versioned page and changes once, so a doubling search finds the right 256 KiB in two reads for a short transaction, and in under 60 for any.
Subtransactions need nothing more, because their status is set by the commit record.

## Printing values

| Option | Cost for 1,000 versions |
|---|---|
| A snapshot compute for each version | 1,000 starts of about 50 ms, and each session's set-up |
| Output functions in Rust | Every type and extension, and still a list |
| A C function in the shim | `unsafe` code for two major versions |
| **`array_unnest` under another signature, on one snapshot for each definition** | One query |

An array datum names its element type, and a `bytea` has the same header, so PostgreSQL unpacks and decompresses stored values that it
has no tuple for. The same function lets it compare keys in their own collation, which the B-tree descent needs.

A snapshot for each schema change dominates the time of a row with few versions. Two changes reduce that, and were measured only together,
in debug builds on a loaded machine: a commit that removes no `pg_class` or `pg_attribute` row is no boundary, and four snapshots start at once. The median went from
862 ms on a 100 MB dense tenant to 594 ms on a 1 GB one, with the same schema history.

## Evidence

- The test compares every version with an audit trigger, on 15 and 18, with two shards.
- A separate run had three sessions, page deletion by VACUUM, `REINDEX`, key-share locks, a killed compute and a memtable of 1 MiB. Its keys were integers, ICU text
  and text long enough to be compressed in the index. All 42 histories, of up to 510 versions, equalled the trigger's.

## Wrong guesses

- A table was first followed by its OID. After a migration that builds a copy and renames it, that showed the copy's load and lost the original's versions. The name now comes first.
- Tables were assumed to have their key for the whole window. `pg_restore` and `pgbench -i` add it after the rows, so a large table's history ended just before the insert.
  The row is now followed on its own page there.
