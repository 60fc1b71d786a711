# One record of health

## Problem
A rack that was cut off cost 2 s, and one that lost a third of its packets [stopped the job](bugs/sick-racks.md). Five places each had a notion of a bad node: the
launcher's shunned set, the leader's count of late checkpoints, its choice of an heir, the drain's last failures and each session's patience. None knew of
domains, none outlived a leader, and all went by time, which a starved process takes as much of as a bad link.

## What counts as evidence
- **Late heartbeats.** Free, and what the leeway already uses. On an overloaded machine they are as late as on a lossy link. Not built.
- **The sessions' TCP retransmissions.** The kernel counts them, so load does not show. But an idle node has two packets a second, which at 5% is one loss in 10 s,
  and every session ends at the leader, so two other racks that lose each other do not show. Not built.
- **Soundings.** Chosen. On each beat a node sends 12 numbered datagrams to each of about four peers in other domains, and counts the gaps in theirs. The kernel
  keeps them while the receiver stands still, a sender that stands still leaves no gap, and a socket that overflowed starts its count again. The socket is in no poller, so no datagram wakes anything.
  A path's score is the number of its last eight beats with a loss. The number of lost datagrams would take one cut of 2 s for a loss of 25%.
- **A connection that nobody accepts** tells a quiet peer's causes apart. Its kernel answers if the process is frozen or dead, or if a firewall stops datagrams, and not if the path is cut.
- **Outages**, counted only while the leader hears most nodes. One makes a node doubted, which keeps the lead from it. A second within its rest makes it sick.
- **Lateness**, for a thin link, which loses nothing while idle. Three late checkpoints in a row took minutes. So a domain is also sick once most of its nodes were seen on four
  different beats to move bytes after three times the median's time. A process that stalls and catches up moves on one beat only.

## Who is blamed
A domain or node is sick only if its paths are four times worse than all the others. So a general loss blames nobody, and a sick leader is found like any other node: its
followers' paths to each other are clear. With two domains there are no other paths, so [the smaller is blamed](bugs/two-racks-one-lossy.md) for a lossy link.
Of two racks that have only lost each other, nothing shows which is at fault. The one that is down or has fewer ranks is called sick, and the other may not lead.

The record is in the catalog. Only changes of state are logged, and each leader times the rests by its own clock. A rest is 20 s and doubles each time, and 5 minutes after lateness, which an idle node cannot refute.
A new epoch forgets the record. The nodes still have their soundings, so only lateness and outages must be seen again.

## What goes by it
- The well nodes pair off without the sick, and keep the commit records. A sick holder drains last.
- A sick domain keeps one voter only if fewer than three others are left. Otherwise the loss of a healthy rack would end the epoch.
- A sick leader hands over at once. It skips the heir's trial of the store, which needs a new handshake over the bad link.
- The launcher replaces a sick domain whole or not at all, and remembers nothing itself. A running job waits for a node that is down but still sounded.
- A restore was left alone. It already reads from all holders at once, and takes a straggler's chunks away after 50 ms.
- A sender's own memory of a partner that a hedge outran stays too. It acts within one save, and reaches no other node.

## Figures
Three racks of four and four spares on one shared machine, with 1 MiB a rank each second, and the fault left for 50 s. The machine's load was 150 to 350 on 32 cores.
Release 0.4.0 ran once. A range is two runs during the work, and the versions did not alternate. Seconds are to the first of eight calls in a row that were each saved within 1 s. Relaunches are in brackets.

| Fault | 0.4.0 | Now | 0.4.0, one spare | Now, one spare |
|---|---|---|---|---|
| A working rack loses 5% | 0.8 (0) | 0.4-0.8 (1) | 0.8 (0) | 4.8 (0) |
| 33% | never (2) | 5.3-9.1 (1) | never (2) | never (0) |
| 50% | never (3) | 5.3-6.2 (1-2) | | |
| A tenth of its bandwidth | never (0) | 8.6-9.9 (1) | never (0) | never (0) |
| Cut for 4 s in every 8 | never (1) | 2.5-2.8 (1) | never (6) | never (1) |
| Cut one way | 2.1 (1) | 2.6 (1) | | |
| Cut from one other working rack | 0.6 (0) | 0.6-0.8 (1) | 0.8 (0) | 0.9 (0) |
| Cut from the leader's rack | 1.9 (1) | 2.5 (1) | never, and no save | 5.0-5.1 (1) |
| The leader's idle rack loses 5% | 0.8 | 0.7 | | |
| 33% | never | 5.8-11.6 | | |
| 50% | 5.7 | 9.5-11.0 | | |
| All lose 5%; 20% | 15.8; never (0) | 15.0; never (0) | | |

These ranks meet in shared memory, so at 5% the saves kept their pace until the rack was replaced. In the fault suite, that replacement was done after 8 to 15.3 s.
With too few spares, a rack at 33% saved 2 calls of 50: TCP moves next to nothing there.

An idle agent took 0.119% of a core and 13.4 switches a second with soundings, and 0.089% and 11.1 without, side by side on that machine. They fall on the beat.
One round over 8,192 nodes with a lossy rack takes 8.6 ms. While no path is bad it is not made.
In 50 scripts and the launcher's and agent's Go tests, at that load, only the racks that two scripts made lossy were called sick.

## What went wrong on the way
- A leader at 50% loss could not commit its own verdict, and the job took 20 s. It now resigns after 2 s of one commit, if its own paths are lossy, and keeps silent while the others elect.
- That made a healthy leader resign whose peers were all in the sick rack. The sick side then led, lost both healthy nodes, and a restore fell back to the durable checkpoint.
  Known sick peers no longer count, lossy nodes get no majority of the votes, and a sick leader counts no outages.
- Crawling was first timed from when an attempt became the oldest. In a backlog that shows only the slowest node, and a thin rack went unseen in one run of six.
- A thin rack slows those that send to it, and a hedge does not always win. So a domain is blamed only if others vouch for its partners. If none does, the partners get no copies, and the next save tells.
- A flapping rack kept erasing the record. It came back with a read of the store that had hung, took the hang for time in which the lease stood still, and claimed an epoch.
- A rack that took the leader with it was back before the next leader called the roll, so its outage never counted, and it was handed the lead again.

## Not solved
- A lossy leader now and then costs more than 15 s. In a thin rack in which only one node crawls, [that node](bugs/thin-rack-one-large-shard.md) is blamed after three saves, and the rack is not. [A later test](sick-racks-under-test.md) has the figures.
- Two racks that crawl with each other's copies take until a later checkpoint to be told apart.
- Soundings take the network of the control port. Loss on a separate fabric for copies shows only as lateness.
- The leeway that a lossy leader has raised fades only over minutes, so the next silent death is found later.
