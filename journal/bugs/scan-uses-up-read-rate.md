# A scan on a copy stalled the small reads of `main`

**Found by** an independent model that tested the operator's tools.

**Symptom.** With `--page-read-rate 500` and a scan on a copy, a read of one row on `main` took 10 s.

**Cause.** The tenant had one queue, which the scan's readahead kept full.

**Fix.** A small read skips that queue and is still charged to it, for up to an eighth of the rate per branch and
half per tenant. A rate per branch was rejected: a tenant could multiply it by making copies, and the design and its
test define it per tenant. The operator's manual said otherwise, and is corrected.

**Cost.** A scan can lose up to half of the rate to small reads.

**Test.** `small_reads_pass_the_scan_of_another_branch_within_half_of_the_rate`. It uses the new signature, so it has
no failing run.
