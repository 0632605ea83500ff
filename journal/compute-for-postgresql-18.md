# The compute on PostgreSQL 18

The shim was written against 15's structures and its pattern of libc calls. This entry records what
three major versions changed under it. Figures are from conda-forge's 18.6 and Debian's 15, on a loaded
32-core machine. They are counts; no time was measured.

## One source, two libraries

| Option | Assessment |
|---|---|
| One library that selects the version at run time | Every field access would need a branch, and the dynamic linker could not check the imports at load. Not built |
| One package, built twice with a feature | `cargo clippy --workspace` would see only one version. Not built |
| Two packages with the same `lib.rs` | Chosen. One nested build makes both, and clippy covers both |

`pg-abi`'s root exports only what the generator finds equal in both versions, including everything that
an item refers to. The first comparison was textual, and found nearly every structure different, even
the page header: 18 defines `uint32` through `stdint.h`. With integer types normalized, 18 of the names
that the storage crates used by path differed.

## Reads

18 reads buffers through its asynchronous I/O layer.

| `io_method` | Assessment |
|---|---|
| `io_uring` | Bypasses the shim |
| `worker`, the default | The read runs in another process, which knows neither the plan nor a cancellation. From the source; not measured |
| `sync` | Chosen. The shim already keeps up to 4,096 requests in flight |

Even with `sync`, a read runs in a critical section with interrupts held twice, and a write holds them
once. The shim took a nonzero count as proof of a lightweight lock. So cancellation, pacing and prefetch
would all have turned themselves off without an error. Each version now states what its storage manager adds.

On 15, a cancelled wait raised its error from inside `pread`. In a critical section that is a panic, and
the I/O handle would stay in flight. The call now fails with `ECANCELED`, PostgreSQL completes the I/O,
and an error context callback replaces the I/O error with the cancellation. 15 uses the same path. On 18 the
server's log also has one line for the failed read.

Prefetch walks the plan inside a read, and PostgreSQL's walker checks the stack depth. A test of the
depth before the call leaves a gap of one frame, in which the error would now be a panic. The walk
moves the stack base instead.

## Bulk extension

`posix_fallocate` returns `EOPNOTSUPP` for a segment, and PostgreSQL then writes zeros as on 15.

18 extends a table under `COPY` or `CREATE TABLE AS` by 64 pages at once. Bulk writers were paced at
their writes, so those points were now 700 kB of log apart. The rate limit's test found it: another
session saw 13 distinct log positions during a copy, where the test requires more than 20. The shim now
also paces in `recv` and for each row that a plan stores in a new table. A table rewrite whose source is
in shared buffers is still paced only at each extension.

## Prefetch

The 25 serial plans of the test needed only new accessors. Their misses differ by at most 3 between the
versions. A parallel bitmap scan cannot widen its advice on 18, and fetched 5,282 pages against 4,097.

The guess for skip scans was that the shrinking window would handle them. It did not, and the same query
was much worse on 15, because a stream ignored conditions on later columns:

| `price BETWEEN` on `(category, price)` | Reads | Misses | Fetched |
|---|---|---|---|
| 15, before | 2,442 | 1,421 | 3,250 |
| 15, with leaf tuples filtered | 2,442 | 17 | 2,516 |
| 18, before | 1,910 | 113 | 3,234 |
| 18, with leaf tuples and downlinks filtered | 1,910 | 26 | 2,023 |

## Early lock release

The wait for a synchronous standby has the same exits as in 15. The proof for key lookups had one gap. A
`WITHOUT OVERLAPS` key is a unique GiST index, and GiST's strategy number for `&&` is the B-tree's for `=`.
An overlap search counted as a lookup of one row: without the fix, the new test case is not held.
The exemption now requires a B-tree. With
that, the feature is on, and the same tests cover it.

## Smaller changes

| In 18 | Response |
|---|---|
| A backend registers its socket before `MyProcPort` is set | The handoff uses `MyClientSocket`, and the addresses follow at the first `recv` |
| The shutdown checkpoint's flag is private | `ExitOnAnyError` in the checkpointer |
| A backend frees the list of background workers | The self-test derives the structure's size from `BackgroundWorkerShmemSize` |
| `pg_notify` has names of 15 digits, and truncation ignores others | Directory listings pad them |
| CREATEROLE grants only the roles that it administers | The template lets the owner administer the predefined roles that it could grant on 15 |
| A tenant can set `transaction_timeout` for its database | The superuser has a role setting, which takes precedence |

`GRANT owner TO other` cannot be restored. The owner is a member of each role that it creates, so the
grant would close a cycle.
