# A slow store made a restore deny that its source exists

Found by an independent model that tested the core.

**Cause.** A refusal was confirmed by a read that returns the cached record after 1 s, so an outdated record confirmed itself.

**Fix.** A refusal now needs a current record. That of a time still does not, because it names the nearest reachable instant during an outage.

**Cost.** During an outage, a copy of an unknown branch or to a taken name fails as `unavailable` after 8 s.

**Test.** `copy_is_not_refused_from_an_outdated_record_while_the_object_store_is_slow`.
