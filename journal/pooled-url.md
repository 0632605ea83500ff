# The pooled URL

`pool-in-the-host.md` later replaced PgBouncer.

**Problem.** With 1,000 simultaneous connections, 471 of 5,000 failed at the default limit, and users had to run PgBouncer.

## Where it runs

| Option | Result |
|---|---|
| On each proxy | Survives moves too, but every proxy has its own pool, so the backends multiply. Proxies would need verifiers and an account for each process |
| One process for each host | A reload or a crash affects every tenant, and one thread serves them all |
| One for each branch, with `auth_query` | Needs a login that reads every verifier, in a program that parses unauthenticated input. The owner's verifier is not in the database at all |
| One for each branch, with a rewritten file and a reload | A reload is asynchronous, so a login can see the previous password. Clients of the old password continue once a new client has logged in |
| One for each role and verifier (chosen) | The file never changes. A new password is a new process, and the old one ends with all its clients. It costs a process for each role |

The host reads the role's verifier at each login and each server connection. A login that must fail goes to PostgreSQL itself, which gives its usual error.

PgBouncer's server connections go to a socket of the host, and not of the postmaster. The host wakes the compute if needed, and passes the descriptor on, as a proxy does.
That is what lets the compute suspend or restart under connected clients. Before a clean stop, a signal makes PgBouncer close its server connections between transactions.

`connect_query = 'DISCARD ALL'` records in the log that the session is shared. Without it, the printed undo of a schema change could include other clients' commits.

## Which PgBouncer

Debian 12 has 1.18, which cannot pool prepared statements, and conda-forge has none. `make pgbouncer` builds Debian 13's source, 1.24.1, in 14 s.

## Figures

From a 32-core virtual machine beside other load (a load average of 40 to 77), without LTO.

| `pgbench -S -M prepared`, three alternating runs of 2 s | 1 client | 32 clients |
|---|---|---|
| Direct | 9,410; 9,375; 24,491 | 128,597; 113,452; 110,387 |
| Direct, `--read-verification quorum` | 2,921; 3,433; 2,771 | 42,087; 39,278; 39,616 |
| Pooled | 1,186; 1,712; 1,329 | 12,338; 10,902; 9,319 |

A pooled request passes the proxy, the host and PgBouncer in both directions, and waits for the quorum. PgBouncer used 40% of a core, so wake-ups and not its thread set that rate.

The first run with 10,000 clients failed at 9,989: that machine's hard limit is 20,000 descriptors, and the proxy needs two for each. The host does too, and had no guard, so one tenant's
clients could have taken every descriptor from the other computes. It now keeps a tenth. Then 9,000 asyncpg clients connected in 17 s, the rest were refused, and all 45,000 inserts
succeeded across a `compute restart`. 10,000 have not been shown.
