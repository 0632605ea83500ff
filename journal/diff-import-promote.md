# Where diff and import run, and how a promotion is fenced

## Diff

A comparison needs SQL on two branches. It has to be in the REST API, and must not give a tenant
anything that its URL does not.

| Option | Outcome |
|---|---|
| In the command line | Not in the API |
| In a compute, through `dblink` or `postgres_fdw` | Needs outgoing connections from tenants' servers |
| In the page service, by comparing changed pages | Would cost only the changed pages, but needs visibility rules, TOAST and every type's output function outside PostgreSQL. Not built; it is the way to make a diff of 2 TB fast |
| **In the controller, as the owner role, through the compute ingress** | Chosen |

The tenant controls the size of a row, so the controller limits server messages. The first limiter was
a length-delimited codec, which handed the driver one row at a time: 1 million rows took 5.1 s in the
development profile. It now checks the headers and passes whole buffers on. In a release build 4
million rows take 4.9–10 s, against 3.7 s for psql reading one side, so the server's single `COPY`
process is most of what is left. The two limiters were not timed in the same profile. All times are
from a shared, loaded 32-core virtual machine.

The script inserts a self-referencing table's rows in one statement, because a foreign key is checked
at the end of a statement and key order is not dependency order.

## Import

A controller that connects to a URL from a tenant can be aimed at any host in the operator's network.
So the import runs `pg_dump` and `pg_restore` on the user's machine. The custom format through a pipe
needs no temporary space and passes nothing through psql's meta-commands; the price is that it cannot
load in parallel.

Privileges are a second pass that tolerates errors. Leaving them out would make a function that the
source had revoked from `PUBLIC` callable, and loading them in the main pass would fail the import on
one grant that needs a superuser. That pass first used `--schema-only`, which silently omits the
privileges of large objects; `--section=pre-data` has them.

The progress bar counts lines of the uncompressed archive against the planner's row estimates. Taking
the larger of `reltuples` and `n_live_tup` was wrong: right after a load, the second was twice the
true count.

## Promotion

A promotion renames both branches and increments their writer generations in one catalog write, and
then has the log nodes refuse older writers. The first version had two gaps between these steps:

- Without a log quorum, it failed after the rename, and a second attempt found no branch of that name.
  It now reaches both logs first.
- If the controller died there, nothing ever fenced the previous branch, and established connections
  went on writing to it. It now schedules a maintenance visit before the write, and every visit repeats
  the fences of past promotions. A test kills the controller while it reads its write back.
