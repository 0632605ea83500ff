# One cancel request interrupted a backend twice

**Found by** `cancel_request_needs_neither_a_log_quorum_nor_the_object_store`, which failed once in CI. With five or six copies on one or two cores, it failed 4 of 54 times.

**Symptom.** A statement caught its cancellation, and its session still ended with `57014` after 5 s without a log quorum.

**Cause.** PostgreSQL 15's `signal_child` sends SIGINT to the backend, and then to its process group. If the woken backend preempts the sender, it handles the
first signal before the second arrives. The second cancels the exception handler or a later statement, or stays pending while the reply waits for the quorum.
The first guess, a catalog page that needs the object store, was wrong.

**Fix.** In the process that serves a cancel request, the library omits the first signal. The group's signal reaches the backend, as in PostgreSQL 18.
The failed test is unchanged.

**Cost.** None.

**Test.** `cancel_request_interrupts_its_statement_once` delays the sender after each signal.
