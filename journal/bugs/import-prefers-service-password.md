# An import preferred a service file's password to that of the URL

**Found by** an independent model that tested the latest fixes of the operator's tools.

**Symptom.** Authentication failed with a `?service=shop&password=...` URL that psql accepts.

**Cause.** The import [moves the password](import-exposes-password.md) to `PGPASSWORD`, and libpq prefers the service file to that.

**Fix.** With a service, the URL gets an empty `password` and a `passfile`. That file is unlinked, and the programs open it through `/proc`.

**Rejected.** Leaving the password in the URL shows it in `ps`.

**Test.** `import_faults::password_in_the_url_overrides_the_service_file`.
