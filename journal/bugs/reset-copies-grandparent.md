# A reset copied the grandparent

**Found by** an independent model.

**Symptom.** A branch's deleted parent had no commit, and was purged. `branch reset` then copied the present `main`.

**Cause.** The purge gave its children its own source.

**Fix.** `source` keeps the purged ID, and the reset refuses. A flag beside the replaced ID would have needed a format version, and 0.2.0 refuses an unknown ID too.

**Cost.** Such a branch shows no `parent` name. Parents that 0.2.0 has already replaced cannot be restored.

**Test.** `a_purged_parent_is_not_replaced_by_the_grandparent`.
