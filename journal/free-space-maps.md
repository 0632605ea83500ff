# Keeping free-space maps and autovacuum's inputs

**Problem.** WAL does not describe free-space maps, and a compute's directory is never reused. VACUUM
skips all-visible pages, so free space that a map forgets is never found again. The design target has
2,000 crashes an hour over 30,000 tenants, which is more than one a day for each tenant.

## Options

| Option | Result |
|---|---|
| Save the maps at a clean stop | Built first. Every crash and every branch still lost them |
| Derive them during ingest, as a standby does | Rejected: ingest would have to reconstruct each page that VACUUM touches |
| Log a page inside the write call, in any process | Rejected: the process may be assembling another record, and the shutdown checkpoint allows no record |
| Log only the pages that gained space | Rejected: after a crash the map would offer space that was refilled, and an insert would probe every such page, each a cache miss |
| A background worker logs each changed page every 10 s | Chosen |

The worker's records are ordinary page images, so stock recovery can still replay the log. Inserts
consume a map's pages in order, so few pages change in an interval. The change also removed a special
case: map pages are now evicted and fetched like other pages.

A test of this first failed for a reason that was no fault: a branch ends at its source's last commit,
so it has only the images that precede that commit.

## Autovacuum

Saved statistics are not enough for a tenant whose runs are shorter than `autovacuum_naptime`, because
the launcher may never reach its database. Deriving the interval from the idle timeout needs no hook.
Statistics are still lost in a crash, as in PostgreSQL.
