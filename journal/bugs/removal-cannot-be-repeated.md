# A removal that failed halfway could not be repeated

The fault test's `retire-nodes` failed once, at a load above 200: `node remove page-2` answered `not_found` for 120 s. The kept cluster had no
record of the node, but still listed it as draining. The removal had deleted the record first, and its catalog write had then failed. The cause of
that failure was not logged; the catalog's next write came 8 s later, which is its timeout. A node that joined under that name would have been draining.

The record is now deleted last. In between the node is down and not draining, so it gets no work unless it returns.

The same run reported five `Routing` violations. They came from the test's abort, which cancelled an undeletion before it was recorded.
