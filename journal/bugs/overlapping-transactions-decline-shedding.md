# Overlapping transactions kept a compute on an overloaded host

**Found by** the fault test: on an overloaded machine, `shed-computes` moved nothing in 120 s.

**Cause.** A shedding first waited for a moment at which no transaction was 200 ms old, and was declined after 3 s without one.
Overload makes ordinary transactions that long. That run does not record declined moves, and its disk stalled for the last 40 s, so this cause is inferred; the test shows the mechanism.

**Fix.** A shedding waits only for the transactions that are that old at its start. It then holds new ones, as before.

**Cost.** New transactions can be held for longer, up to the same 3 s.

**Test.** `overlapping_short_transactions_do_not_decline_a_shedding`.
