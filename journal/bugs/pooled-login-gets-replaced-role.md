# A pooled login got the role that had its name before

**Symptom.** Found by an independent model. A role was renamed, and a new one got its name and its stored password hash, as a provisioning
script with a fixed hash does. New pooled logins ran as the old role, with its privileges. After `DROP ROLE` they failed with `42704`.
Logins also passed `CONNECTION LIMIT 0`.

**Cause.** A pool was identified by the role's name and verifier, and a login in an existing backend passes none of PostgreSQL's checks.

**Fix.** The role's OID is part of the pool's key. A login under a limit of 0 goes to PostgreSQL, which refuses it. Counting clients against
other limits was rejected: a pool exists to serve more clients than connections. It costs nothing.

**Test.** `pooled_url::login_has_the_current_role_of_its_name_and_obeys_a_connection_limit_of_zero`.
