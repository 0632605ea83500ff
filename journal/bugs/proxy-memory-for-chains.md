# A proxy's memory grew with the square of a chain's depth

**Found by** an independent model that tested many branches.

**Symptom and cause.** The proxy caches 50,000 specs, and each lists all of its branch's ancestors. After a connection to each branch
of a chain of 5,000, those lists take 400 MB.

**Fix.** A spec counts as one more route for each 4 KiB of ancestors, which bounds them at 200 MB.

**Rejected.** Caching specs without ancestors: a start needs them while no controller answers.

**Cost.** Such a chain displaces other cached routes sooner.

**Test.** `routes_of_a_long_chain_take_bounded_memory`, a unit test of the cache.
