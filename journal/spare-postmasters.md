# Spare postmasters

**Problem.** A restore to its first result took 130 to 140 ms under load, and a session at an instant 116 to 178, against a target of 100. Two chains run side by
side, the catalog write and the compute's start, and a login and the query follow. [Earlier work](restore-latency.md) had shortened the first.

## Where a start's time went

One start of PostgreSQL 18 with 256 MiB of shared buffers, from a profile of the compute host and its children at 8 kHz, beside other load. The profiler slowed it.

| Step | ms | Cause | Depends on the branch |
|---|---|---|---|
| The data directory | 30 | About 45 new inodes. ext4 without a journal searches the recently deleted ones for each | A third of it |
| The dynamic linker and OpenSSL | 20 | Relocations and page faults | No |
| Shared memory | 52 | Page faults in the lock tables and the buffer descriptors | No |
| Lock files and sockets | 12 | Inodes again | No |
| The startup process | 14 | | Yes |
| The host's first session | 15 | The relation cache | Yes |
| The client's login | 10 | | Yes |
| The first query | 22 | About 20 misses in series, of which 7 for the metapages of its tables' indexes | Yes |

So 105 of 175 ms did not depend on the branch.

## Options

| Option | Verdict |
|---|---|
| Smaller lock tables, fewer connections, huge pages | Not built. They change what tenants get, or need a kernel setting, and save at most the third row |
| Fault the shared memory in on several threads | Not built. It takes cores from commits, and the shim starts no thread |
| A spare that waits in `shmem_startup_hook` | Not built. The lock files and sockets come later |
| A spare for each branch | Not built. A copy's branch does not exist before its restore |
| A spare that has also run the startup process | Impossible: that reads the branch's checkpoint and its SLRUs |
| **Every postmaster pauses at its first `fork`, and a spare is one that was launched early** | Chosen. Both kinds of start take one path through the shim |

Three things in a paused postmaster belong to a branch. The block cache and the commit channel are attached only at that point, and nothing uses them before. The copy of
`pg_control` in shared memory is replaced, after a check of the fields from which PostgreSQL has derived settings. And `cluster_name` is set, which sizes nothing.

A spare is keyed by all inputs of its settings, in one structure from which its files and its command are built. A setting that needs a restart and changes later ends the start with its name.

**Mistakes.**

- The shim first reported its pause with a message. A host that needed no report had sometimes closed the socket by then, and the start failed. The report is now a shutdown of one direction.
- The check for changed settings refused every server with logical replication: a reload also flags a value in a file that an argument overrides.
- Spares first stayed forever, which left processes on a host without a compute.

## Each change's gain

| Change | Without | With | Method |
|---|---|---|---|
| Spare | 57 to 86 ms until PostgreSQL is ready | 10 to 13 ms | The host's log, four and five starts, beside other load at a load average of 23 and 46. The second had an idle source |
| The command reads no source branch for a restore of `main` | That read could wait for two reads of the catalog in turn | None | A trace of the controller; not timed apart |
| A new copy prefetches the first blocks of its 32 largest relations | 7 serial misses, at about 30 ms each with an empty page node | Not counted again | The host's trace of misses |
| A session at an instant prefetches its catalogs | | | Not measured apart |

[The dense benchmark](../docs/performance/dense.md#restores-reads-undo-and-promotion) has the sum: a restore's median fell from 159 and 121 ms to 86 and 100, all of it in the connection and the query.

**Wrong guesses.** The request still takes 70 ms, so the command's second read was not what it waited for. A session at an instant did not get measurably faster, and
I have not found why; its command alone takes about 50 ms. The earlier load of a promoted copy's working set showed no gain either: at 15,000 commits a second and 6 GB, both versions
reach the full rate within 2 s.

## Roofline

With the store's default profile, the fastest of three audit uploads takes about 13 ms and the catalog write 25. The command's own start and its first request take about 10, a login
8, and a first query 5 without misses. That is about 60 ms by estimate, and an instant of the last seconds adds an upload of the log beside the audit record.

| Further step | Why not |
|---|---|
| Write the audit record beside the catalog write | It would save about 10 ms, but a crash could then leave a branch that no record explains |
| Let the first client in beside the host's first session | It shortens only the compute's chain, and data of 0.1.0 needs that session's changes first |

## At 20 GB

Three alternating runs of 5cff9dc5 and 38f6a7a7 on an otherwise idle machine gave a restore p50 of 141, 119 and 114 ms against 91, 71 and 75 ms,
with 15,000 commits a second offered. The second commit also has the catalog prefetch and one request fewer, so the spares' own share is not separated.
A first series was discarded: its host was contended, and the 0.8% cache of one step apparently stayed for the later rounds. It gave 137, 144 and 140 ms against 86, 105 and 86 ms.
