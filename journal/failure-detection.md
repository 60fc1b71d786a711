# Telling a full link from a dead node

## Problem
On separate machines, 64 nodes had 45 false deaths in four minutes, all during saves. TCP doubles its wait at each loss of a
packet, so a session went quiet for 1.5 to 6 s, and six heartbeats are 1.5 s. Raft gave up after 0.8 s and the lease after 3 s.
`--heartbeat 1500ms` hid it, at the price of 9 s to notice any real failure.

We reproduced it in network namespaces: 8 hosts of 4 agents, each host behind a 100 Mbit/s `tbf` with a queue of 3, 6 or 12
packets each way, which drops 12 to 30% of them. With a queue of 1,500 there were no losses and no false deaths, so loss is the cause, not delay.

## Options
- **Longer fixed timeouts.** No one value suits both networks. Not built.
- **More patience after each false alarm.** It learns only by failing, and a frozen node that thaws looks the same. Not built.
- **Heartbeats over UDP.** They escape TCP's doubling, but need their own authentication and another open port. Not built.
- **Pace the copies.** The agent does not know the link's rate, and other traffic can fill it too. Not built.
- **A leeway from heartbeats that are late but arrive.** Short delays come long before a fatal one. Chosen.

The leader adds six times the lateness to every timeout, up to 15 s, halving in five minutes. Only lateness in two domains at once
counts for the whole cluster, so a rack that stalls does not slow other detections. Control sockets also ask for low delay and
linear retransmission; we did not measure those two apart.

| 50 s of saves, one run for each queue | Reports of a node down | Leaders |
|---|---|---|
| Before | 10, 5, 3 | 2, 1, 1 |
| With the leeway (4 runs) | 1, 1, 1, 1 | 1 |
| And a node that hangs up may reconnect | 0, 0, 0 | 1 |

With twice the state, the old code also started a second epoch in both of two runs.

## The first seconds
The one false death that was left came 2 to 5 s into the first save. That node's connection had stalled before the leader's new leeway
could reach it, so it hung up, and the leader took the closed stream for a death. Now the leader believes that only
if the node's port refuses a connection too. Otherwise the node has until its timeout to come back.

## A silent leader
Raft's timeout takes the leeway too, but stops at 3.2 s, so that saving resumes within 5 s. It can be stricter than a session's,
because a majority must miss the leader. Raft picks a random time of up to twice its timeout; seats now stand in turn at exactly that timeout.

A node does not wait out its own timeout, which is 12 s at 10,000 nodes. After Raft's, it asks a voter whether there is a new leader, and leaves only
if there is. With the leader's host cut off during a lossy save, every other node had moved in 3.5 and 3.6 s.

Two mistakes followed. Nodes that lost the leader's whole rack dialled each frozen voter in turn, 4.5 s in all, so a node now
also asks while it connects. That multiplied the handshakes of a starting cluster of 10,000, which on a starved machine took 112 s to connect. Now it asks
only after losing a leader, and waits longer in a large cluster. It asks the likeliest successor first, and keeps that connection for its session.

Asking as soon as Raft's timeout had passed took 6.0, 12.4 and 15.0 s to save again at 10,000 nodes. Our reading is that the first askers' handshakes
delayed the successor's own vote. Nodes now wait until the election should be over: 6.6 and 6.8 s, and 11.5 s on a host that was short of processors.
