# A copy's owner could read its source's password verifiers

**Found by** an independent model that compared the documented limits with the design goals.

**Symptom and cause.** `owner` can grant itself `pg_read_all_data`, which covers `pg_authid`. A password that is guessed from a verifier opens the source too.

**Fix.** The executor's permission hook refuses that column, also in `pg_shadow`, a whole row, `COPY` or an extension's script. Autovacuum analyzes
`pg_authid`, so verifiers are also in `pg_statistic` and its TOAST table. Their value columns are refused, and a planner hook hides the rows from `pg_stats`.

**A wrong first version** hid those rows from the operator too. The comparison of a branch with stock recovery, which digests every catalog, showed it.
It also missed that the planner passes statistics to a tenant's operator before the executor checks anything, as an independent model that
tested clients showed. The planner now gets no statistics of `pg_authid`.

**Rejected.** Returning NULL: `pg_dumpall` would silently drop the passwords. Removing the passwords in a copy: applications log in
to a restored copy, and to a promoted one, with those that they have. So whoever is told such a password can still use it on the source.

**Cost.** `pg_dumpall` needs `--no-role-passwords`, and a pooler cannot fetch verifiers with a query.

**Test.** `owner_of_a_copy_reads_no_verifier_of_its_source`.
