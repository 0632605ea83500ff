# One tenant's logged statements stalled its host

**Found by** an independent model.

**Symptom.** A logged comment that repeated `password` 2,000 times made the host count as down, which ended another tenant's session.

**Cause.** Each match scanned the rest of its word, on the host's asynchronous runtime.

**Fix.** The search continues after the word, and ends at the first secret. Moving it to a blocking thread would have kept the quadratic cost.

**Test.** `scans_a_word_that_repeats_a_marker_once`.
