# The scrubber could not check a deleted tenant whose page node was removed

**Found by** an independent model.

**How it showed.** The tenant was listed as a problem, and its layers stayed unchecked.

**Cause.** A failover refused the record of a deleted tenant, so the scrubber did not try one.

**Fix.** The shards of a tenant that can be undeleted fail over.

**Cost.** None.

**Test.** `scrubber_checks_a_deleted_tenant_whose_page_node_is_removed`.
