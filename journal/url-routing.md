# How a URL names its branch

## Problem

One proxy port serves every branch. The URL must work unchanged in libpq, JDBC-style and
pure-language drivers, on loopback without TLS or DNS, and a tenant must be able to change the user
and the database in it.

## Options

| Carrier | Result |
|---|---|
| TLS server name | Needs TLS and wildcard DNS, which a local cluster has neither of. [Added later](branch-dns.md), as a further route. |
| Database name | `\c` in psql would lose the route. |
| A port per branch | 114,000 branches, and a listener for each idle one. |
| Password | Hidden by SCRAM. |
| `options=-cbunting.route=TENANT.BRANCH` | Chosen for 0.1.0, and still accepted. |
| **User name, as `owner.shop.main`** | Chosen now. |

The user name was first rejected because a tenant's role could not log in with its own name, and
because we believed that every driver passes `options` through. That guess was wrong. SQLAlchemy with
asyncpg and PgBouncer 1.18 refuse the parameter, and Alembic refuses its percent sign. Worst, libpq
lets the URL's `options` replace `PGOPTIONS`, so a session that was meant to be read-only could write.

The proxy now rewrites the startup message. SCRAM ignores the user name, so authentication is
unaffected. An MD5 hash is salted with the name, but computes never accepted MD5.

## Ambiguity

With both routes present, `ann.b.lee` can be a role from a 0.1.0 URL, or the role `ann` on `b.lee`.
Always refusing would lock that role out, and always preferring one route could reach the wrong branch.
The proxy refuses when the role is `owner` or the tenants are equal. Otherwise it takes the whole name
as the role, so a wrong guess fails authentication.

The 63-byte limit on names needed no alias: the proxy removes the suffix before PostgreSQL would
truncate it. Tests log in with 191 bytes through tokio-postgres and 133 through libpq, and PgBouncer 1.18
keeps two users apart that agree in their first 63 bytes.

## `bunting psql`

It passed the URL as `--dbname`, which a later `-d` replaced. Putting the branch in the environment
fixes every spelling of `-d` with no parsing, but leaves `-h`, `-p`, `-U` and connection strings, so the
command also parses those. `PGHOSTADDR` and `PGSERVICE` take precedence over `PGHOST`, and are removed.
