# The cut test failed on a function of the regression suite

**Found by** `make test-cuts`, in one random cut.

**Symptom.** `stock server: in regression: ERROR: sro_ifun(0) called by bunting_admin`. The stock server failed, so that cut was not compared.

**Cause.** The suite's `privileges` test indexes `sro_ifun(a) + sro_ifun(0)`, and that function asserts that its caller owns the table. The planner evaluates the constant part
for any query of the table, so the digest failed at each cut at which the index exists. An earlier correction covered only the test's writes.

**Fix.** `digest.sql` turns PL/pgSQL's assertions off for its session. It contains none, and still digests every table.

**Test.** On a stock server with those statements of the suite, the former script fails with that error, and the new one prints the table's digest.
