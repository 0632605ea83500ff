# `system_user` was NULL for the owner

**Found by.** An independent model that tested clients and SQL.

**Symptom.** On PostgreSQL 18, an audit column with that default recorded nothing.

**Cause.** The preload library runs the owner's SCRAM exchange under the method `trust`, which records no identity.

**Fix.** It records the identity and the method after the exchange, at no cost.

**Tests.** `roles::owner_has_a_system_user`.
