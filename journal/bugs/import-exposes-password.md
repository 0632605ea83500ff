# An import put the source's password on its programs' command lines

**Found by** independent models that tested the operator's tools and the core, by reading.

**Symptom.** With `?password=`, or with several hosts and ports in the URL, `ps` showed the password in the arguments of `psql` and `pg_dump`.
Those also had the system's keepalive time of two hours, for which a lost proxy could keep the source's tables locked.

**Cause.** A general URL parser found the password only before `@`, and rejected a list of ports.

**Fix.** The URL is split by libpq's rules, and gets keepalive parameters that it may override.

**Other secrets.** The first fix left `sslpassword`, which has no environment variable, and overlooked libpq 18's `oauth_client_secret`,
`scram_client_key` and `scram_server_key`. They now go into an unlinked service file, followed by the lines of the user's own service, because
libpq reads only one. A value that such a file cannot hold (over about 1,000 bytes, with a line break, or with trailing white space) is refused.

**Not changed.** A password in `--from` is still on the command line of `bunting` itself, so use `PGPASSWORD`.

**Test.** `import_faults::arguments_of_the_dump_have_a_keepalive_time_and_no_password` and `password_in_the_url_overrides_the_service_file`. No test cuts off a machine.
