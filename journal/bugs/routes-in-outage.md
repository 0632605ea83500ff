# Routes failed during an outage of the object store

**Found by** independent models that tested the clients and three zones.

**Symptom.** A proxy without a cached route could not reach a successor or a standby. With two controllers, a branch that had been moved earlier refused every connection.

**Cause.** A lookup returned the error of the failover's catalog write. And a controller's outdated record arrived 200 ms before the other's current one, even after the caller had reported it as failed.

**Fix.** With a successor or a standby, the lookup returns the cached spec after 1 s. A controller that can only repeat the failed version answers 800 ms later.

**Cost.** In an outage, a repeated lookup takes 800 ms longer.

**Test.** `branches_are_reached_in_an_outage_through_an_outdated_controller_and_a_new_proxy`.
