# A node that Kedge does not have to itself

## Copies of deleted stores

**Problem.** Each store has its own directory on a node, and nothing removed it. After two jobs whose stores were deleted, a third had
no room on a 400 MB disk, and its cap stayed as it was at the start even after the old copies were removed by hand.

| Delete another store's copies when | Why not |
|---|---|
| Its path is gone | It may be unmounted, or moved. |
| Its path has other credentials | A purge of the credentials does that too. |
| They are old | The last saved checkpoint of a job that was killed is old too. |
| **Its own leader called them dispensable** | Chosen: durable, or unpinned and older than a durable one. |

They go only when room is needed and no agent holds their directory. Eight jobs in turn, each leaving 60 MB on that disk and
having its store deleted, saved all 24 checkpoints; from the sixth on, each took the oldest's room. Copies that were never
durable stay until someone deletes them. Since [a purge cost a pin](bugs/neighbour-deletes-last-copy.md), so do those of a store that cannot be looked at.

**A cap that falls.** The cap now follows the free space both ways. That alone would have made one disk that others filled skip every
checkpoint of the job, where a failed write used to be made up for by a second partner. So a node's own copy that does not fit
is treated as that failed write. The hang on a full disk was elsewhere: the commit record could not be synced in that domain.

**Cleaners.** The lock was a file at the top, which a cleaner could remove and which kept a second job out. It is now on each store's
directory, where `tmpfiles.d(5)` says that it also stops aging. For other cleaners the files are touched hourly, and what
goes missing is made again or reported as damage.

**Damage was told once.** The test of a cleaner failed once on a loaded machine, with no log, and 120 more runs passed, some on a frozen disk. Reading found a fault that would
explain it. A node dropped its report once the leader had seen it, and went on listing the copy as synced. The leader forgot it with the node's session, and so did a new leader.
A node now lists the damage of its own copy until a repair ends or the copy is dropped. Damage in the store is still told once, because no node knows when that is mended. The next
read or `kedge verify` finds it again.

## The network for copies

**Problem.** Copies went to the host name, which often belongs to a management port of 1 Gb/s.

A node cannot know alone which of its interfaces a peer reaches, so it lists those that are faster than its name's, and then
the name. Each sender tries all at once and keeps the best that answers. Trying them in turn would cost 3 s for each that drops
packets. A private address can lead to another agent of the same job, so the handshake names the peer.

Only hardware and bonds are believed about speed, since a veth says 10 Gb/s. Control traffic stays on the name, which a login node
can reach. This ran on virtual interfaces and on made-up `/sys` trees, and on no real fabric.

## The log

A write to a full pipe blocked whichever goroutine logged, often with the agent's lock held. Lines now wait in a queue of 1 MiB, and
past that are counted and dropped. A closed pipe would have killed the agent with `SIGPIPE`, so that is ignored.
