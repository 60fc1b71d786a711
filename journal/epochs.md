# Epochs, the store log, and never trusting a clock

## Problem
Raft is safe while a majority remembers. Here all voters can be wiped, return with old disks, or be cut off with a
quorum of their own while the rest start afresh. IDs must still only rise, and a replaced run must commit nothing.

## Raft
`go.etcd.io/raft` was chosen over `hashicorp/raft` because it owns no goroutine, clock or storage: a seat is a struct in
memory, and the tests run it under `synctest`. A seat's ID comes from the log and is given to one process once. The
snapshot is made on demand, because a stored one does not list the newcomer who needs it, and the library then refuses it.

## The store log is an outbox
The first idea was for the leader to write the store and then tell Raft. A leader that dies in between leaves the two
disagreeing, and each new leader must read the store and fence its predecessor, so no failover works in a store outage.
Instead the catalog itself fixes the number and contents of the next entry. Every leader of an epoch writes the same
bytes, so a deposed one is harmless and failover needs no store.

Each entry holds the whole state, so compaction is deletion. That reopens numbers, and a leader that slept could
create one again and believe itself unfenced. Claims are therefore never deleted: a claim takes exactly the number that
the old epoch would write next. A claimant that slept lists the log after its create, and gives up if it is not on top.

Entries and manifests are written twice. One flipped bit in the newest entry would otherwise stop the job until a person
came, since going back to the entry before could go behind a durable checkpoint. We considered two copies inside one file,
which does not survive truncation.

## Claim first, then wait
The plan was to gather half of the nodes and then claim. With no leader there is nobody to gather them, so the order is
reversed: anyone may claim once the lease stands still, and the new epoch serves nothing until half of the roster has
joined. A claim is then always safe, and the lease is only there to keep claims rare. That is what allows the shortcut of
claiming at once when all the voters' ports refuse connections, which took 3 s off every restart.

## Confirm after the commit
"Check the lease, then commit" fails if the leader is frozen in between. So each commit, choice and command is confirmed
after Raft has it: either the store log has no later claim (one small read), or more than half of the roster echoes a
token. The store gets a head start, since the echo costs a message to every node. Commit records go to the disks only after
that, or a fenced epoch would leave records for the next one to adopt.

## Records on 16 nodes, not on every holder
A record of 10,000 bundles is about 800 kB, so sending it to every holder is 8 GB a checkpoint, and quadratic. Sixteen
keepers, spread over domains, give the same promise. In a cluster of 16 or fewer, everyone is a keeper.

## A run can outlive its epoch
If most voters freeze, the rest start an epoch under a job that is still running. Ending that run would be simplest, but a
job without a launcher would then never save again. It is resumed if half of the old roster vouches that it was the newest.
Its restores in progress fail, since the new epoch could choose differently for the ranks that are not yet done, unless a node has
already heard that all were.

## Drain directories are numbered
A directory named by checkpoint ID can be swept by a stale leader that has collected that ID, after a newer epoch has
adopted and drained it. Each drain now has a number that is never used again, and a leader sweeps only numbers that it knows of.
The price: a drain that was unfinished when its epoch ended starts again.
