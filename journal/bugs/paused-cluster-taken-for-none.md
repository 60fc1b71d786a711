# `kedge run` took a paused cluster for none

Script: `test/privileged/stalls/paused-cluster-taken-for-none.sh`. A model saw it on the real programs, and another made it repeat.

**How it showed.** Eighteen agents stood still for 6 s as `kedge run --spares 6` started with no hosts. It failed with "6 spares leave none of the 1 nodes".

**Cause.** It looked for a leader for one second, and then planned an agent of its own.

**Fix.** It goes on asking for up to 30 s while the port of a voter in the lease is open.

**Cost.** A start is 30 s later beside an agent that is frozen for good, or if another program has taken its port.

**Narrowed.** At first every job waited. `start-beside-frozen-agents` then failed in one of two whole runs with status 10, since its agents had by then been frozen for 30 s. Only a job with spares waits now. Why a thaw after so long can give 10 was not traced.
