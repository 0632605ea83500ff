# The backup ignored a rebuilt manifest

**Found by** an independent model.

**How it showed.** The primary rebuilt a lost manifest from the log. Once cleanup had passed the backup's copy, the tenant's record was no longer copied.

**Cause.** Manifests were ordered by version alone, which starts again.

**Fix.** A higher durable LSN or assignment also counts as newer. A manifest below the horizon is never copied, because the scrubber needs the one that it stands in for.

**Rejected.** Copying whatever differs: an old manifest that is put back would replace the only good one.

**Cost.** None.

**Test.** `rebuilt_manifest_replaces_the_lost_one_and_its_stand_in_does_not`.
