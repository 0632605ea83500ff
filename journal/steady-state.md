# The dense tenant's steady state

**Question for a separate machine.** Does the dense tenant hold 15,000 commits a second for 30 minutes, and if not, which job or resource falls behind first?
That rate takes about 20 idle cores for the whole run, so one machine with 32 cores is the smallest that answers it. The last such run recorded no manifests.
