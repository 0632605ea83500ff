# How a URL names its branch

## Problem

One proxy port serves every branch. The URL must work unchanged in libpq, JDBC-style and
pure-language drivers, on loopback without TLS or DNS, and a tenant must be able to change the user
and the database in it.

## Options

| Carrier | Why not |
|---|---|
| TLS server name | Needs TLS and wildcard DNS, which a local cluster has neither of. |
| User name, as `owner.shop.main` | A role that the tenant creates could not log in with its own name. |
| Database name | The same for other databases, and `\c` in psql would lose the route. |
| A port per branch | 114,000 branches, and a listener for each idle one. |
| Password | Hidden by SCRAM. |
| `options=-cbunting.route=TENANT.BRANCH` | Chosen. |

Every driver passes `options` through, psql's `\c` and `pg_dump` keep it, and PostgreSQL accepts a
dotted name as a custom setting, so the proxy forwards the startup message unchanged. The value has
no space, because drivers disagree on whether `+` in a URL is one.

The limit: a tool that takes only host, port, user and database needs `PGOPTIONS` or its equivalent.

## Passwords

The owner's password belongs to the tenant, not to a branch. It is stored in the catalog, and a
compute applies its verifier before it admits a client. Leaving it in `pg_authid` alone would be
simpler, but a restore would then bring back a password that was rotated because it leaked, and a
promoted branch could change the application's URL.

The first test that searched debug logs for secrets failed: the PostgreSQL client library logs
whole statements at that level, and one of them sets the verifier. Its messages are now capped at
`warn`.
