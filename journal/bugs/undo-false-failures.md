# Documented undos failed

Independent models that tested the recovery tools, the clients and the operator's tools found these.

## How it showed

Seven reversible mistakes and a migration with a backfill failed as conflicts. A schema undo blocked its table for six
minutes. An undo failed beside a full connection pool, with `--max-connections 5`, or after 500,000 commits on another
table.

## Cause

Definitions were recreated without regard to later partitions, columns and rows. A lock timeout counted as a conflict,
which is attempted six times. The service role had no reserved connection. Busy tables were chosen by a count that was
always 0.

## Fix

The statements now adapt to those later objects. A lock timeout is `limit_exceeded`. Five more reserved connections are
open to the service role, and a snapshot compute has at least 20 under a tenant's limit. Busy tables are omitted by
their operations, and only after the limit was exceeded, so every period that worked before still matches its ledger
entries.

## Cost

`max_connections` is 5 higher. A period above the limit is resolved three times. An undo still pins no history: that
needs a lease which cleanup respects, and was not attempted.

## Tests

`undo_schema::exactness::later_definitions_are_no_conflict`, `undo_schema::limits`, and `undo_schema::known_issues` for
the open case.
