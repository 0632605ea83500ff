# Trusted extensions' scripts lent access to settings

**Found by** the model that guarded those scripts.

**Symptom and cause.** The scripts of `cube`, `seg` and others save and change `search_path` with `current_setting` and `set_config`. The access hook
does not see arguments, so the guard admitted both functions in the whole script, also in a view that had captured a name.

**Fix.** The shim replaces those three calls with `SHOW` and `SET LOCAL` when PostgreSQL reads the script, and the guard has no exception.

**Cost.** A third party's trusted script that calls `set_config` in another form is refused to tenants.

**Tests.** `captured_name_in_a_script_gains_no_privilege`, `guard_admits_every_trusted_extension`.
