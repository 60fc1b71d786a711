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
followers' paths to each other are clear. With two domains there are no other paths, and only single nodes can be blamed.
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
