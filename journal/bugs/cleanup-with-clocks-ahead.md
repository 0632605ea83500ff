# Cleanup deleted history when the nodes started with clocks ahead

**Found by** reading the design, and reproduced by an independent model that tested the operator's tools.

**Symptom.** With a window of 5 minutes, the controller and the log nodes restarted 10 minutes ahead. History of a
minute ago and a recoverable tenant were erased.

**Cause.** The monotonic clock guards only against a step after the controller's start, and S3 accepts signatures
that are up to 15 minutes off.

**Fix.** A controller writes an empty object and reads its modification time. Cleanup never runs more than 2 s ahead
of that clock, and not at all before it is known.

**Cost.** Two requests at a controller's start, and each second while its clock is ahead of the store's. A store
whose clock is behind delays expiries by that much.

**Test.** `nodes_that_start_ahead_of_the_object_store_delete_nothing`.
