# A slow store gave a false `precondition_failed`

Found by an independent model that tested requests.

**Cause and fix.** After 1 s the controller returned cached IDs. It now says so, and the command line reads them again after a refusal.
Waiting for the catalog instead would delay each restart during an outage.

**Test.** `command_follows_a_promotion_although_the_object_store_is_slow`.
