# A verification reported layers that an earlier handle had freed

**Found by** the simulation, in seeds 50,126 and 121,143, once a panic in a task failed its seed.

**Symptom.** `verify_horizon` reported that a layer's object did not exist. Nothing was lost: the stored manifest no longer named the run. The report held the horizon and counted as damage.

**Cause.** A handle that finds a manifest of its own assignment takes over only at its first change. Until then an earlier handle of that assignment can publish and delete runs. The verification fenced only earlier assignments, and its ownership check accepts a stored manifest of a lower generation. So it verified an outdated manifest, and not the one that cleanup would then change.

**Fix.** The verification of a horizon takes over first, as the collection after it does anyway. An operator's verification still writes nothing, unless it finds damage and the stored manifest is newer than its own: then it takes over and starts again.
