# One tenant could fill its host's disk

**Found by.** An independent model that adapted public bug reports about other systems. Inodes and memory were
found by reading.

**Symptom.** The query texts of `pg_stat_statements` took 1,495 of 1,500 MiB, and other tenants' statements failed.

**Cause.** Only the bytes of sort files and dynamic shared memory were counted. `pg_export_snapshot` also writes a
file for each call.

**Fix.** Query texts are limited to 256 MiB. Each temporary file and exported snapshot counts for 16 kB of the
temporary file budget, and the disk reserve includes inodes. Computes raise their out-of-memory score, so that the
kernel ends one of their processes and not the host.

**Rejected, and wrong guesses.** A default memory limit needs a control group for each compute, which a host
without privileges cannot create. That stays open.

**Cost.** Past the limit, new statements are not tracked until a reset.

**Tests.** `host_resources::query_texts_and_snapshot_files_stay_within_the_budget`, which fails on 5a2e65e, and
`few_free_inodes_count_as_little_space`. `compute_cannot_take_all_of_its_hosts_memory` is an expected failure.
