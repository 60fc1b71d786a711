# An idle half of the nodes kept the lease from a job on the other

Script: `half-keeps-the-lease-between-runs`. A model that tested the core under load and faults found it. It is what [an earlier fix](half-keeps-the-lease.md) had left.

**How it showed.** The network split four nodes in halves between two runs. The job was launched on the half without the leader, and never restored.

**Cause.** A leader that hears just half of the nodes gave way only if it had seen ranks on the others.

**Fix.** Such a leader with no whole run says so in its lease. An agent that has a new run and no leader takes that lease as standing still, and claims.
Letting the lease lapse would have had two idle halves take turns for as long as the cut lasts, and each claim stays in the log.

The first version went by any rank. A model that tested it showed, with `idle-half-yields-to-dead-run`, that the hung ranks of a dead run then took the store from the half where the job was launched again.
A run now makes an agent claim only until a leader has taken it up, and only a whole run keeps the lease.
`half-keeps-the-lease-later` then showed that the leader soon forgot the other half, and so was no half any more. It now forgets nobody while it is an idle half.

**Tests.** The scripts.

**Cost.** One new field in the lease. If just half of the nodes die between runs, they count as members until the next run is whole, which may wait `--restore-wait` for them. Only a new run makes an agent claim, so commands on the half without the leader still wait.

**Two waits that are right.** If a whole run goes on on the leader's half for longer than `--restore-wait`, the other half is dropped from the roster, and a job that is then launched there waits. Those nodes cannot know
what the cluster has saved since, so an epoch of theirs could restore an older checkpoint. With a shorter run in between, the job saved within 10 s. And if half of the nodes die and the store then goes down, the leader
does not hear most nodes, which saving without the store needs.
