# Ensembles

A model that tried 0.4.0 as a new user started eight `kedge run`s in one Slurm job. All 32 ranks ran on the first node, and each run had an agent on every node.
With two wrapper scripts the members could be kept apart, but after two deaths both took the same spare.

## One log, and no process in charge

| Option | Verdict |
|---|---|
| One supervisor for all members | Its crash would end them all, and `slurm.Allocation` holds one command's parts. |
| One file for each claimed node | A member of 1,000 nodes makes 1,000 synced creates. Two members that each need both of the last two spares can get one each. A node cannot be given back without a delete that races with a claim. |
| **A log whose next entry is an exclusive create** | A claim is one create, of all that the member lacks or nothing. Joining, leaving and the right to requeue are entries too, so one order decides every race. |

The create is the store package's, so it holds on GlusterFS and in a bucket. Entries are read by name, since a listing may be stale. A call says what the member should have in all, and not what to add, so a create that fails after it took effect is harmless.
`TestNoNodeHasTwoMembersWhileThePlaceFails` races eight members for one spare while 30% of the creates fail, half of them in that way.

Nothing times out. A member whose `kedge run` was killed keeps its nodes, since its ranks may live on, until the same store is run again. A member that ends in order gives them back.
A node that was replaced and returns stays with its member, as that member's own spare, because it may hold copies.

## Domains

Only a node knows its domain for sure: it may come from Slurm's step environment, a file, or the host's own settings. Reading `scontrol show topology` would have been a second rule beside the agent's.
So the first member runs `kedge agent --say-domain` on every node, the way that it would start agents, and puts the answers in the log. Nodes that do not answer are claimed last.

At first a domain got half of a member, since half of a roster can start an epoch. That [left members in sick racks](bugs/cut-off-rack-keeps-member.md), so it now gets a third. Spreading over every domain was rejected: one rack's loss would relaunch every member.

## Members are small

A lone job's spares vote. A member's do not, so a member of one node loses its whole cluster with that node, and one of two nodes is stuck after its second loss, with one of three on the roster.
A spare's agent cannot help, as "the rest form no cluster". The manual's way on is a new allocation, so the member takes it: if no cluster serves and most of its nodes run no command, it claims spares, and starts all its agents again under a new allocation's name.
The whole new set must run a command first. Otherwise an outage of both Slurm's controller and the store would end healthy agents.

A model then cut a member's nodes off under Slurm, and left them their store. The old agents kept the lease, so those on the spares were refused. After two minutes the member gave up with 70, said that the job had gone on in another allocation, and kept four nodes.
So when no node answers, a member now reads the lease before and after its probe, and claims nothing while that moves. With the same cut, lasting 90 s, two members used no spare and went on without a relaunch.
The first version forgot what it had seen between probes, and one of six members still claimed a spare, probably after a stall of the renewals. A lease that has moved must now stand still for 30 s.
Taking the store from the old agents was rejected: their ranks may still be running and saving.

## The allocation's end

- A member that wants a requeue leaves, and waits until every other has left or is proven dead. One of the waiting ones is then granted it. Having the last to leave do it was rejected, since that one may be killed, or lack `--requeue`.
- Once Slurm's SIGTERM has come after the time limit, any member may requeue, as a lone job does during its drain.
- A finished member records a digest of its command and its store's identity, run, floor and reset. It is skipped while that matches. The store's notice was the first idea, but it is written with a limit of 5 s and may be lost.
- The log is named by job and restart count, so a new allocation has no claims. But after the first node's death, the newest checkpoints are only on the disks. So each member notes its nodes, and gets them first next time.
- A hand-over is refused, since it would need every member's consent to release the old nodes. So is `--same-nodes`: a member only prefers its old nodes.

## One rate

Each member gets the rate's share of its nodes among all but the spares. The sum holds with no messages. Lending idle shares would be faster in mid-run, but all members drain at once at the deadline, and each would have timed its stop by a rate that it no longer gets.

## Runs with no `--ensemble`

Making every Slurm job a member would take the copies and votes from a lone job's spares. So runs that name no place keep their agents everywhere, and only put their ranks on different nodes, by byte locks on one file on the script's node.
`--hosts` now selects nodes of the Slurm job. `Unstick` found its step by the program's name, which members share, so it now names a node too.

## Tests

`kedge chaos` has one cluster whose agents it starts itself, and a member must start its own. So the faults are scripts, whose program checks every restored word: `eight-members.sh`, `requeue-waits-for-members.sh` and `lone-nodes-replaced.sh`.

They ran on one shared machine, so these times are only a guide. A member relaunched 0.3 to 1.3 s after it had reported a node lost, with the claim and the spare's agent included.
One whose only node was switched off under Slurm took about 40 s: the probe of a silent node, the end of the old step, and the old lease.

Two wrong guesses showed there. A member at first claimed nothing while its new epoch waited for the dead leader's node. But the supervisor forgoes a node only once a spare is up, so each waited for the other for 30 s.
And the scripts at first set a heartbeat of 4 s, so that no stall would pass for a death. That made every lease 48 s or more, so they now allow for such losses instead.
