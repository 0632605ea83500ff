# The fault test's own SQL failed beside an abandoned request

**Found by** `promises_hold_while_computes_fail` on a saturated machine.

**Symptom.** `VIOLATED: Atomicity`, with `SQLSTATE 42601: syntax error at or near "32831"`. No promise was broken.

**Cause.** The client that rebuilds `versions` drops the invalid indexes that an interrupted `REINDEX CONCURRENTLY` leaves. It selected them in its snapshot, and named them through `regclass`, which reads the current catalogs. A client abandons a request after 1 s and sends the next, so two rebuilds overlap on a slow machine. If the other had dropped the index meanwhile, `regclass` printed its OID. After the other's swap, it printed the name of the valid index, so the client dropped that, and each later `REINDEX` failed with `42P01`. With 5 rebuilders on one core for 200 s, the old statement caused both errors, and the new one neither.

**Fix.** The name comes from `pg_class` in the same snapshot. The rebuilds still overlap, and the checker accepts no further SQLSTATE.

**Diagnosis.** The first failure's cause was lost, because a backtrace followed it. A failed fault test now ends with each violated promise and its earliest example, and a recorded error names its statement.

**Test.** `promises_hold_while_computes_fail`.
