# A masked preview kept former keys in the inner pages of indexes

**Found by** an independent model.

**Symptom.** `VACUUM` removes no bound between two pages that both stay, so the number of pages that a search reads could reveal former keys.

**Fix.** Each bound of a B-tree is a copy of the first key of the next leaf. On the snapshot at the token's start, `check_bounds.sql` compares the two, column by column.
The command rebuilds the indexes that differ and checks again, or, where it may not write, refuses and names them. No check reads the other methods' bounds, so it rebuilds or refuses all of those.

| Rejected | Why |
|---|---|
| Deny `BUFFERS` on a preview | The statistics views count the same pages, and a search's time shows them |
| Rebuild every index | It copies all of them for each token, and `--after` would have to refuse every index of two pages |
| Compare the pages' LSNs with the build's | `VACUUM` also writes them in ascending order, and can rewrite the metapage |
| Compare the bytes without their padding | The last byte of an integer is usually 0, so other values match |

**Cost.** Each leaf is read twice. A rebuild locks its table, and repeats the `VACUUM` and the checks. Ordinary deletions also leave such bounds.
With `--after`, or for a token of 0.2.0, a GIN or GiST index is refused, as a BRIN index already was.

**Test.** `only_indexes_that_may_have_former_bounds_are_refused_or_rebuilt`. It shows the refusals and the rebuilds, and does not read a key through the page counts.
The check also found a former key in the index of `token_with_a_start_hides_dead_index_entries`. `token_with_a_start_is_refused_until_a_former_bound_is_rebuilt` now has that index.
The earlier test has one of a single leaf, because a `REINDEX` in it would hide any dead entry from its comparison of plans.
