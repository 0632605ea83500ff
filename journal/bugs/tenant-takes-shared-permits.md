# One tenant could take a proxy's permits, a host's starts, or a controller's memory

**Found by** an independent model that tested the isolation of tenants.

| Symptom | Cause | Fix |
|---|---|---|
| 8,500 clients waited for their branch's upgrade, and the proxy refused another tenant's running compute | All tenants shared 8,192 permits | One tenant has at most 6,144 |
| A token restored within its rate limit, and another tenant's copy opened after 61 s | One queue of starts | Tenants take turns in it |
| 100 concurrent `verify` requests took a controller from 90 MiB to over 2 GiB | Each decodes the template, without a permit | One runs for each tenant, and 16 in all |

All three use `tasks::KeyedSemaphore`, which replaces the page node's own version of it.

**Cost.** A tenant's 6,145th waiting client is refused. Two such tenants can still fill a proxy.

**Tests.** `tenant_waits_for_one_start_of_another_tenants_backlog`, `concurrent_verifications_of_a_tenant_take_the_memory_of_one`, and the semaphore's own.
The proxy's share has no cluster test, because that needs over 6,000 connections.
