# An idle half of the nodes kept the lease from a job on the other

Script: `core/half-keeps-the-lease-between-runs`. A model that tested the core under load and faults found it. It is what [an earlier fix](half-keeps-the-lease.md) had left.

**How it showed.** The network split four nodes in halves between two runs. The job was launched on the half without the leader, and never restored.

**Cause.** A leader that hears just half of the nodes gave way only if it had seen ranks on the others.

**Fix.** Such a leader with no ranks says so in its lease. An agent that has a rank and no leader takes that lease as standing still, and claims.
Letting the lease lapse would have had two idle halves take turns for as long as the cut lasts, and each claim stays in the log.

**Test.** The script.

**Cost.** One new field in the lease. Only ranks make an agent claim, so commands on the half without the leader still wait.
