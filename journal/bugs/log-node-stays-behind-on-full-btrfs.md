# A log node stayed behind after its Btrfs had been full

**Open.** `full_device::full_copy_on_write_file_system_stalls_the_writer_until_uploads_resume` found it in one of three full runs. It takes 17 to 19 s when it passes.

**How it showed.** After the outage, 60 commits of 1 MiB succeeded, but the first node did not reach the archived position within 100 s. The last warnings, up to 3 s after the outage, were
`the file system is full, so the journal cannot grow`, with a limit of 27 MiB.

**Cause.** Not known. The test's segments are smaller than the files that are freed in pieces, so paced deletion is probably not involved. The test is unchanged.
