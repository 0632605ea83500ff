# The scrubber

## Problem
Cleanup verifies a layer once, before its log expires. Nothing read it again unless an operator ran `bunting verify`, which has no cursor and no rate limit.

## Options
| Option | Verdict |
|---|---|
| Call `verify` from each tenant's maintenance job | Idle tenants have no job, and a 30 TB check starts again after each failure |
| List the bucket, and check each object by itself | A layer's checksums are in its run's index, and a listing shows neither a missing object nor which are needed |
| A cursor for each tenant | 100,000 objects to poll |
| One cursor, with the positions of eight tenants | Chosen. An idle controller reads one object in ten minutes |

A run can hold terabytes, so the cursor has a position and a partial digest within it. The digest is a sum over chains, so another node can continue with other batches.

## Which copies are safe
A controller's cached record may lack another controller's last write, and storing it would undo an acknowledged change. So only the backup repairs a record,
after its position has passed the moment at which the damage was seen.
An outdated manifest is safe, because the log above the horizon replaces what it lacks.

A copy from before a reingest is not: it names the wrong layers. Requiring the present assignment excluded those, but a failover and the end of a hold
raise it too, and an idle branch never writes a newer copy. Now the controller says whether the tenant has had a reingest or has a hold. If not, any
earlier assignment counts. A copy on disk must then still have all its objects, because another owner may have compacted them, and its restoration would make that
owner's runs orphans. Comparing the copy's ETag with the damaged object's would need no such fact, but fails for a missing or overwritten object.
A reingested tenant keeps the strict rule, because its record does not say at which assignment the reingest happened.

## Limit
One controller reads the archive, 8 objects at once. At 25 ms each that is 770 million objects in 28 days (calculated), or the weeks of 12,000 tenants that always write.
Beyond that, divide the cursor between the controllers.

## A missing manifest

An independent test deleted a manifest and restarted its page node. The open found none, and replaced the copy on disk with its record of an absence,
so the scrubber had nothing to restore. An absence now replaces no copy. Damage had been tested, and deletion only without a restart.
