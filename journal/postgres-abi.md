# Depending on a binary that we do not build

## Problem

conda-forge's PostgreSQL 15 passed every start-up check, and then `pg_relation_size` returned 0. It is
linked against glibc 2.17, so it imports `__xstat`, which was neither interposed nor on the list of 21
forbidden imports. The shim's structures were transcribed as padding arrays, and every later 15.x was
accepted on the assumption that layouts never change within a major version.

## Imports

A list of forbidden names cannot be complete, so the list now names what is allowed: every libc
import, and every linked library. What the shim interposes is read from the shim's own symbol table.

The price is false refusals. The first list, made from Debian's and conda-forge's binaries, refused
an `-O0` build for `atof`. Families of pure functions (`str*`, `ato*`) and glibc's `_chk` and `isoc23`
variants are therefore matched by pattern. `open64` and the other `*64` names stay refused: none of
the four builds that we tried imports them, so their interposers would be untested.

## Declarations

| Option | Outcome |
|---|---|
| bindgen in `build.rs`, or pgrx | Not built: `cargo install` would need headers and libclang |
| Committed bindgen output, with `dlsym` wrappers | Not built: needs a rewrite of bindgen's output, and variadic functions need special cases |
| Committed bindgen output, bound by the dynamic linker | Chosen: about 5,900 lines, generated in 25 s. The shim can no longer be loaded into another program, or have unit tests |

The headers are those of 15.13, the oldest supported version. Those of 15.18 gave one more line, an
appended cache ID. We expected to find a transcription error in the page and WAL constants. All 365
were compared with their replacements during the conversion, and none differed.

## Self-test

We built PostgreSQL 15 from source six times, each with one inserted field or enumerator:

| Inserted before | 0.1.0 | With the self-test |
|---|---|---|
| `T_IndexScanState` | Serves clients | Refused, naming the check |
| `AT_SetLogged` | Serves clients | Refused, naming the check |
| `RunningTransactionsData.nextXid` | Serves clients | Refused, naming the check |
| `ErrorData.funcname` | Serves clients | Refused, naming the check |
| `IndexScanState.iss_ScanKeys` | Serves clients (it does not use the field) | Refused: the test's backend crashes |
| `PGPROC.waitLSN` | The start times out | Refused, naming the check |
| Nothing | Serves clients | Serves clients |

A build per case is too slow for the suite, which overwrites fields from a preloaded library instead.

The test runs in the first compute of each host, because a separate `initdb` would delay every host
start. Its first version raised the page misses of a cold start to 32, against a test's limit of 20:
`attrelid = 1259` makes the parser scan `pg_operator` and `pg_cast`. Quoted literals, and queries on
fewer catalogs, brought that to 19.

## Second build in `make test`

The storage suite passes on conda-forge's 15.18. It took 108 s with 32 tests and 178 s with 37, six
at a time on 32 cores that other work kept overloaded. Expected regression output differs between
minor versions, so `make test-conda` chooses a version whose source the distribution has.
