# A move to a host with an older extension was not detected

**Found by** an independent model that compared the documented limits with the design goals.

**Symptom and cause.** PostgreSQL never compares an extension's recorded version with its library. After a failover, an older library
would read and write the values and indexes of a newer one. No wrong result was reproduced: the test machine has one version of each package.

**Fix.** At its first lookup of an extension's function, a process compares `pg_extension` with the control files and scripts.
The functions of an extension that is newer than its package then fail, and with them its types and indexes.

**Rejected.** Refusing the session: the rest of the database is safe to use. Refusing a newer package: that is how every extension is upgraded.
Restricting placement: the controller does not know a branch's extensions.

**Second fix.** That missed data which a newer library wrote before `ALTER EXTENSION ... UPDATE`, because the catalog does not record that library.
Now the same lookup records a newer package before the function can run, and a host with an older one refuses it.

| Where to record it | Outcome |
|---|---|
| The branch's record, before a writer starts | The controller knows neither a branch's extensions nor a package update under a running compute. Every copy would be refused, also one of an earlier instant |
| A row of a table or a catalog | Undo, `history` and `pg_dump` would take it for the tenant's DDL. A rollback would remove it and leave the index entries, and a read-only transaction cannot write it |
| The unused bytes of `pg_extension.extname`, updated in place | **Chosen**, and the only one that was built. It precedes the data in the log, needs no transaction, and changes no `xmin`. PostgreSQL and earlier releases read a name only up to its NUL |

No dump has those bytes, so `branch upgrade` copies them with subscripts. Parallel mode forbids the update, so an index build records at its end.
A server in recovery records nothing. The first attempt exempted only replicas, and a test made a past instant's server panic.
A replica's process checks again after each invalidation, because its writer can be on another host.
`ALTER EXTENSION ... UPDATE TO` the installed version lowers the record after a package is withdrawn.

**Cost.** One lookup in `pg_depend` for each function and process. The refusal also hits an older package that happens to be compatible, and follows a mere read with the newer one.
Placement does not know packages, so a failover during a rolling package upgrade can disable the extension until that host has the package.
Nothing is recorded about the use of a package under an earlier release, or about two builds with one `default_version`.

**Still open.** An independent model found that a parallel worker records nothing, and its leader does not see a lookup inside a function's body.
`package_that_only_a_parallel_worker_has_used_is_recorded` is the expected failure. No fix was tried: the worker would have to pass the extension to its leader.
That model also saw that the first use waits for an open `ALTER` or `DROP EXTENSION` of the same extension.

**Tests.** Those of `extension_packages`. `data_of_a_newer_package_is_not_misread_before_the_extension_is_updated` has a made-up package, and was an expected failure.
