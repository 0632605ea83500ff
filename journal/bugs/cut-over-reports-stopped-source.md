# A failed cut-over said that the source may refuse writes, although they had resumed

**Found by** an independent model, in three of three cut-overs that lost their session of the tenant beside a running `--follow`: after `SIGINT`, `SIGHUP` and a killed compute.

**Cause.** The follower takes over once that session ends. It ends the cut-over's session of the source, and resumes the writes itself. The cut-over then could neither resume them nor take the guard back.
The end of the write stop's time limit has the same race.

**Fix.** The cut-over then watches the source for up to 8 s, and reports what it finds. Resuming without the tenant's lock was rejected, because another process may have cut over.

**Cost.** The warning comes 8 s later if no process resumes the writes.

**Test.** `import_cut_over::failed_cut_over_reports_that_the_follower_has_resumed_the_source`.
