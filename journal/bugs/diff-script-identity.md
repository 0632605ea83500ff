# A diff script changed values, and misjudged large objects, indexes and added children

**Found by** an independent model that tested the earlier fixes of `diff`. The last two rows were found during the
fix, by reading and while reproducing another failure.

| Symptom | Cause | Fix |
|---|---|---|
| A nested `tsquery` came back regrouped | A script writes values as text | The old branch runs the undo's check of that text, and a value that must be written and fails it is refused |
| "the key is not unique" for a new inheritance child | An earlier fix merged the child by its parent's key | A script does not read such a child, and a listing does not need its keys to be unique |
| A row was skipped whose large object was edited and granted | Another `xmin` with other contents meant another object, but a grant changes `xmin` | An object of the common ancestor stays the same if its grants or its owner can explain the new `xmin` |
| A restored row referred to another branch's object | An equal `xmin` meant the same object, but diverged branches assign the same transaction IDs | That holds only for an object of the ancestor |
| A recreated table lacked a unique index | An index of that name on another table counted as present | Refused with the index's name |

**Fixed later.** [A recreated large object with grants](diff-script-recreated-large-object.md), and
[the index of a recreated column](diff-script-omitted-index.md).

**Cost.** A script whose values refer to existing large objects starts a snapshot compute at the branch point.
Outside UTF-8, and for `tsquery` and extension types, each candidate value is converted and compared. Neither was measured.

**Tests.** In `pg-diff`: `refuses_to_write_a_value_that_its_text_does_not_represent`,
`accepts_repeated_keys_in_an_added_child`,
`skips_a_row_whose_large_object_shares_its_oid_and_xid_with_another` and `refuses_to_recreate_a_table_without_one_of_its_indexes`.
