# A member of an ensemble stayed in a rack that was cut off

Script: `cut-off-rack-keeps-member.sh`. A model that recorded jobs under network faults found it.

**How it showed.** A member lay in two racks. The one with its leader was cut off, but still reached the store and ran commands. The member called the well rack lost, claimed a spare every 30 s that could never join, and stopped beside 16 free nodes. With 20% loss in one of its two racks, it was never moved.

**Cause.** Half of a roster may keep the lease, and does while a save is under way there: for 2 minutes by default, which was longer than that job's `--node-wait`. Loss is told only among three domains. Members were put in just two, half in each.

**Fix.** A domain now gets a third of a member, and less than half, where the free nodes allow it. That replaces the first rule in [Ensembles](../ensembles.md). Members of three and four nodes then left a cut or lossy rack by the ordinary rules.

A member of two nodes needs more. Once a spare has failed to join for 30 s, the launcher counts the unheard nodes whose agents run and that run a command. If they outnumber those that the leader hears, it starts a new allocation on them alone.
It does so only if that gives up just one domain's disks, or if the store has everything (`TestAMemberLeavesItsLeaderOnlyIfThatLosesNothing`).

**What was tried first.** The new allocation kept the cut-off node too, for its copies, since the smaller side gives up the lease. The two sides then took the epoch from each other every 4 to 10 s.
That was a bug of any job that starts again on its old nodes with one cut off. The roster still listed that node from the earlier allocation, so it waited for only 3 s, while the leader did not miss it and renewed every 5 s.
It now waits as a stranger does (`TestANodeListedOnlyFromAnEarlierAllocationOutwaitsACalmLeader`). The node is still left out, since it may lead first, which cost 14 s.

**Cost.** A rack's loss relaunches more members than before.

**What is left.** A member of two nodes, or in an allocation of two racks, cannot tell which rack is lossy, [like any job in two domains](../sick-racks.md). It saves slowly while the loss lasts.
