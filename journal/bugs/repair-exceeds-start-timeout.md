# A branch with a schema for each customer could not start after 0.2.0 had upgraded it

**Found by** an independent model, before the repair was released. With 300 schemas that each had a function `fold` and an index on it, 0.2.0 served the branch, and the next binary gave no session within 181 s.

**Cause.** The repair lists the changed indexes before the branch admits clients. That query followed function names for each index separately, and each definition contains its own name.
Its time was therefore cubic in the number of schemas, and exceeded the start's timeout of 60 s on every attempt. The upgrade's rehearsal runs the same query.

**Fix.** Each name and each distinct expression is one node of a call graph. The query follows the calls forward once, and the changed nodes backward.
Running it beside the clients was rejected, because they would use the outdated indexes meanwhile.

| Schema, on a loaded machine, one run each | Before | After |
|---|---|---|
| 60 schemas | 1.03 s | 0.03 s |
| 3,000 schemas | | 0.23 s |
| Also 4,000 functions of 2 kB with distinct names, of which indexes call 300 | | 6.5 s |

**Cost.** It reads every function's definition. Its time is still the product of the distinct names and of those that indexes reach.

**Test.** `upgraded_catalog::repair_ends_within_a_start_if_many_schemas_repeat_a_function`.
