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

## Trials with realistic schemas

Each of these was reproduced on a local cluster, where the script committed without an error.

| Case | Result | Fix |
|---|---|---|
| A `BEFORE INSERT` trigger hashes a password | The restored hash was hashed again | The script disables `BEFORE` row triggers and `INSTEAD` rules |
| An `AFTER` trigger maintains a count, and both tables are named | 4 instead of 2 | The parent's updates run after the child's rows, and their guards then skip them |
| `numeric(10,2)` became `numeric(10,0)` | 1.25 was restored as 1 | The script is refused if an old value does not survive the conversion |
| `DELETE` on an inheritance parent | "0 missing" | Descendants are compared too |
| A dropped partition | Recreated outside its parent | It is filled and then attached |
| `TRUNCATE ... RESTART IDENTITY` | The application's next insert hit a duplicate key | `setval`, bounded by the old sequence, so that a manually chosen key does not move it |
| Function, column and default privileges | No schema difference | They are compared |

Disabling all triggers was rejected: a count in a table that is not named would stay wrong.
`session_replication_role` needs a superuser and also disables foreign keys. A count that a `BEFORE`
trigger maintains in another table is restored only if that table is named. By reading: a table
rewritten after the snapshot appears empty, so the tables are now locked before the snapshot.

The import lost `search_path` and `TimeZone` without a message, gave no note for an ICU collation or
for `LC_CTYPE` C (a generated `upper('é')` changed), and failed a table's whole privilege entry if its
owner had revoked one of its own privileges. All are fixed. By reading only, for lack of such a locale:
`money` is dumped in the source's format, and `$ 1,50` would load as 150.00. Such a source is refused;
forcing `lc_monetary=C` would divide a currency without decimal places by 100.

No fault was found in 17 spellings of a time for `restore --at` (each was exact or refused with the
cause), in the history of the schema changes above, or in importing trusted extensions, a recreated
`public` schema, unlogged tables and `IntervalStyle = sql_standard`.

## Importing objects that a tenant cannot have

Fourteen of 19 small source databases, written to provoke failures, failed with one PostgreSQL error and
no remedy: untrusted extensions (`pg_stat_statements`, `postgres_fdw`, `bloom`), an event trigger,
`SQL_ASCII` text, a comment on `plpgsql`, and materialized views over forced row security or with a function
that relies on `search_path`, among others. Two that succeeded were wrong. One lost its publications,
subscription, default privileges and role memberships without a message. In the other, a view showed 2
of 10 rows in the source, because a policy applied to its owner, and all 10 in the tenant.

| Option | Outcome |
|---|---|
| Create these objects as the administrator | Rejected: an event trigger or an untrusted extension crosses the tenant's boundary |
| `pg_dump --extension` with the trusted ones | Not built: it covers extensions only, and not their dependents |
| Catalog queries for every object that needs a superuser | Not built: the list is long, and depends on the compute host's extensions and collations |
| A `--use-list` from a separate schema dump | Not built: entry IDs of two dumps need not agree |
| **Store the stream's table of contents, restore its pre-data section with errors tolerated, and follow the archive's dependencies from each rejected entry** | Chosen |

`pg_restore --list` exits after the table of contents, which delimits the prefix without a parser for the
format. The server decides what is possible and gives the reason. The privileges now come from the same
prefix, and so from the same snapshot, instead of a second dump. The price is parsing `pg_restore`'s messages;
the count of parsed errors must equal its own, and a lost connection is never an omission. Before, an import
whose proxy was down in the last step exited with 0, and only a note said that `TimeZone` was not copied.

An extension or event trigger is omitted with a note. Tables, views and functions need
`--skip-unsupported`, because an application would break. The archive's dependencies had three gaps:

- The rows of an extension's configuration table depend on no entry. A catalog query links them.
- A view in a dependency cycle is first created as a placeholder that returns nulls. If its rule is omitted, the import is refused.
- A table with a missing access method was created as a heap table, and its rows were omitted. Importing
  the database of PostgreSQL's regression tests found this. Such a table now keeps its rows.

Materialized views are refreshed through psql, after the settings and before `ENABLE ROW LEVEL SECURITY`.
`pg_restore --enable-row-security` was not used, because it would store only the rows that `owner` sees.

`SQL_ASCII` rows are scanned first with a regular expression, to name all columns before the copy. With the
scan, one million rows took 3.4 s in a development build, against 2.5 s for the previous release build (one run
each). The first version converted a mix of UTF-8 and Latin-1 with a note, and stored `Ã©`; it is now refused.

Sources on PostgreSQL 9.6 and 12 gave the same results for event triggers, row security and the `SQL_ASCII` refusals.

A constraint whose function relies on `search_path` still fails, as in any `pg_restore`. Restoring with the
source's path could bind the dump's unqualified built-in names to a user's overloads.

## Roles that gained rows in an import

Comparing each role's privileges in the source and in the tenant showed six ways in which a role gained access.

| In the source | In the tenant | Fix |
|---|---|---|
| A `SECURITY DEFINER` function whose owner is subject to policies | It ran as `owner`, for `PUBLIC` | Only `owner` may call it. A body's tables are unknown, so any table that its owner cannot read in full counts |
| A grant by a role other than the object's owner | `SET SESSION AUTHORIZATION` failed, which rolled back the same entry's `REVOKE ... FROM PUBLIC` | A separate step revokes the default privileges that the source lacks |
| A `NOINHERIT` member | It inherited | The attribute is copied |
| A restrictive policy that applies through a role with no grant of its own | The chain of memberships was broken | Every role's ancestors are copied |
| A member of an ordinary role named `owner` | It had the privileges of the tenant's owner | That membership is omitted and reported |
| A restrictive policy that calls an unsupported function | `--skip-unsupported` kept only the permissive policies | Refused |

## Sort order and grants, by rule instead of by case

Two faults remained in 0.1.0, and each had only a note.

**Sort order.** Every database became `C.UTF-8`, so `apple, Banana` sorted the other way and rows missed their text
range partitions.

| Option | Result |
|---|---|
| Create the database with the source's C library locale | Rejected without a trial. It works until the compute moves to a host without that locale, and then no connection opens |
| Replace `en_US.UTF-8` with ICU's `en-US` automatically | Rejected. The orders differ in punctuation, so it is the same fault, only rarer |
| Keep ICU and C; refuse the rest until `--collation` names a replacement | Chosen |

`C` with `WIN1252` is the same kind: the euro sign sorts before `é` by its byte, and after it by its code point.
PostgreSQL 15 accepts any text as an ICU locale, so the import checks the language against `pg_collation`.

**Grants.** The earlier checks listed unsafe shapes, and each review found another. The docs named row security behind a
function in a view. A plain view calls its functions as the reader, so that shape by itself is harmless. The ones that
need an omission are in the test `no_role_gains_rows_through_a_chain_of_objects`: a materialized view over a function
or `query_to_xml`, a definer function over a filtered view, an aggregate and a trigger (neither checks the caller's
`EXECUTE`), a rule, a restrictive policy for the view's owner, and a view whose owner lacks the privilege on its table.

`access.sql` now starts from the closed list of what runs with its owner's rights, and keeps a grant only with a proof.
The alternative was to keep each object's owner. It omits less, but `BYPASSRLS` cannot be copied, so a view could silently
show fewer rows, and `owner` would have to be a member of every role, which applies their policies to it. It was not built.

The rule costs something. An existing test refreshed a superuser's materialized view over a function with a string body, in
a database that also had a filtered view. That function could read the filtered view, so the refresh is now omitted and
listed. The test's function has an SQL-standard body instead, whose references PostgreSQL records.
