# A row's history showed an old value in a new version

**Found by.** An independent model that let the OID counter wrap around between two versions.

**Cause.** The TOAST values of one batch were read once for each pointer. After a vacuum and a wraparound, another value of the same length can have that pointer.

**Fix.** A value is read for each pointer and LSN. The undo reads versions through the same code.

**Cost.** An unchanged value is read for each version. The limit of 32 MiB already counted it so.

**Test.** `row_history::a_reused_toast_pointer_has_the_value_of_its_version`.
