# The launcher panicked for a directory whose path is not UTF-8

**Found by** an independent model that tested the operator's tools.

**Symptom.** `up`, `down` and `status` exited with 101 after their work.

**Cause.** Such a path cannot be serialized as JSON.

**Fix.** The output replaces the invalid bytes.

**Cost.** None.

**Test.** `data_directory_need_not_be_utf_8`.
