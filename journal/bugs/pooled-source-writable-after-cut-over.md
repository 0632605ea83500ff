# A source's pooled client stayed writable after a cut-over

**Found by** an independent model.

**Symptom.** The source of `tenant import --follow` was a branch. After the cut-over, a client that had been connected to its pooled URL created and filled a table, and stored a large object. The source acknowledged both, and the tenant lacked them.

**Cause.** No guard of a table covers those writes, so the cut-over makes the database read-only by default and ends its backends. A pooled session outlives its backend, and keeps the stored settings of its login. The shim followed only the removal of that setting.

**Fix.** A backend records whether its database had the setting at its own login. Each session that moves there takes the database's current one.

**Rejected.** Reading the stored settings at every move would cost every pool a catalog scan for each transaction.

**Cost.** After `ALTER DATABASE ... SET default_transaction_read_only = on`, an earlier pooled session can get `25006` where a direct one would still write. Its own `SET` takes precedence.

**Test.** `earlier_login_becomes_read_only_with_its_database_in_a_new_backend`.
