# An undo refused results that it could know

Independent models that tested undo and its fixes found these. The first two were caused by those fixes.

## How it showed

| Case | Result |
|---|---|
| A parent was replaced, and its older child updated since | A conflict |
| An undo was reversed, and then repeated | A conflict |
| A partition was dropped, and its parent gained `NOT NULL` | A conflict |
| A large object was unlinked, and an open transaction had read another | A lock timeout |

## Cause

A child's age was that of its last version. The reversal of an undo counted as a later write. `ATTACH PARTITION` does not add
`NOT NULL`. Every undo of a large object locked their catalog.

## Fix

Such a child is followed through the log from before the commits. A version that the reversal of a complete undo wrote counts as
unchanged. A partition gets the constraint before it is attached. Recreating an object takes no lock, because its OID is unique.

## Cost

Not measured. Before it reports such a parent as a conflict, the undo scans the child table in a snapshot and reads its log. The repetition
is still a conflict without a key, or after an undo that skipped rows or had several groups of commits. Overwriting an object still locks the catalog.

## Tests

`older-child`, `reversed-undo` and `not-null` in `undo_schema::exactness`, and
`undo_schema::limits::an_unlinked_large_object_returns_beside_a_reader_of_another`.
