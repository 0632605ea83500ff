# One unreadable block kept a log node from starting

**Found by** an independent model that injected sector errors.

**Symptom.** With `EIO` in the first copy of `journal/control`, or in `store.identity`, the node exited at every start. A flipped bit in the same block was tolerated.

**Cause.** Both copies of the control record were read with one call. `store.identity` treated only a wrong checksum as damage.

**Fix.** Each copy is read by itself. If neither is usable and one was unreadable, the start still fails, and the disk keeps its identity, because that copy may be intact.
`EIO` in `store.identity` counts as damage, so the node verifies the store as at its first start. Other errors, such as a wrong permission, still end the start.

**Test.** `log_node_keeps_its_journal_on_a_full_disk_and_with_an_unreadable_block`. The reproduction with a FUSE file system fails on 0.2.0.
