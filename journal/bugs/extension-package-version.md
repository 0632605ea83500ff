# A move to a host with an older extension was not detected

**Found by** an independent model that compared the documented limits with the design goals.

**Symptom and cause.** PostgreSQL never compares an extension's recorded version with its library. After a failover, an older library
would read and write the values and indexes of a newer one. No wrong result was reproduced: the test machine has one version of each package.

**Fix.** At its first lookup of a function that is not built in, a process compares `pg_extension` with the control files and scripts.
The functions of an extension that is newer than its package then fail, and with them its types and indexes.

**Rejected.** Refusing the session: the rest of the database is safe to use. Refusing a newer package: that is how every extension is upgraded.
Restricting placement: the controller does not know a branch's extensions.

**Not covered.** Data that a newer library wrote before `ALTER EXTENSION ... UPDATE`, because the catalog does not record that library.
`data_of_a_newer_package_is_not_misread_before_the_extension_is_updated` is its expected failure, with a made-up package.

**Left to try.** Nothing was built for that case. Before a writer starts on a host with a newer package, the controller records that version in the branch's record, which copies inherit.
The compute gets the recorded versions, and the check above refuses an extension whose package is older. Nothing says whether two versions differ in their format, so that needs two more parts:
placement must prefer hosts with the recorded versions, or each failover during a rolling package upgrade disables the extension, and a command must lower them after a package is withdrawn.
A record inside the database is the smaller change, but undo, `history` and `pg_dump` would take it for the tenant's DDL, and an aborted transaction would leave index entries without it.

**Cost.** One scan of `pg_extension` in such a session. The refusal also hits an older package that happens to be compatible.

**Test.** `extension_that_is_newer_than_its_package_is_refused`, which changes the recorded version.
