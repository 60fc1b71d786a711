# Looking for every kept file

**The problem.** A run of 76 days outlasts most sites' purges. A purged pin stayed "durable" under status OK until the last drain listed it. By then the nodes' copies and the site's days of grace were gone.

**How to look at one file.**

| Option | Cost for a checkpoint of 2,048 nodes | Finds |
|---|---|---|
| List its directories | 65 listings | Only missing files |
| Compare sizes | 2,048 stats, and 2,048 numbers in every log entry or manifest | Nothing in old stores. A mended or hedged file may rightly have another size, as each node compresses for itself. |
| **Read its last 8 bytes** | 2,048 opens | Missing, emptied, cut and extended files, of every release |
| Verify it | 80 TB | Everything |

A stat was the first plan, until it turned out that no size is on record, and that none could be. The read has two costs. It would recall a file from tape, and it would keep a file young
by its access time, which sites forbid. The manual asks for an exemption, and the open has `O_NOATIME`.

**The order.** Checkpoint by checkpoint, a purged one among 100 would show after up to 3.6 hours. A purge takes files of one age together, so a lap instead takes file n of every checkpoint before file n+1 of any.
It then shows in 7 s. The first flaw has the whole checkpoint listed, so that all of it is mended at once.

**The load.** 32 looks, one at a time, and then 2 s of rest. The test counts 17.5 opens a second for ten checkpoints of 2,048 nodes, with the check of the log before each job. If all files are gone, each is tried twice, and it stays under 70.
A [look that hangs](bugs/patrol-hangs.md) is left behind, and not repeated. Otherwise each try at a file on a dead server would leave a thread behind, and after 512 of them the leader could not use the store at all. `kedge status` warns of a look that hangs.

**Progress.** A random start needs no state, but covers only 63% of the files in a lap's time, and promises nothing. The place is therefore in the catalog, and rides in the next entry of the store log, for which no entry is written.
An allocation that drains nothing loses its progress. A store of up to 32 files costs one Raft entry in 30 s, and a large one an entry in 2 s.

**Outages.** An unmounted store lacks every file. A file counts only if it is missed twice, with the leader's own log entry found after each miss. `EIO` and `ESTALE` count for nothing, and the lap goes on past them.
A test begins an outage at each call, for each length up to 29 calls. A `checkpoints/` that is a mount of its own, and is unmounted alone, still looks like a purge.

**What else relies on "durable".**

- `kedge clean` already reads every byte before the nodes let go.
- `drain --wait` and exit 0 listed names only. They now read the ends of eight files too. All 2,048 would add 100 s for each pin at 50 ms a call, when the allocation is ending.
- The nodes drop a pin's copies two saves after it. Within an allocation its files are then minutes old. After 60 days in the queue they are not, so copies from an earlier epoch wait for a listing.
- Nodes that lack room [wait for one too](bugs/purge-before-shortage.md), unless the store fails. Other jobs that need an ended job's room do not.

## Names that no sync makes durable

BeeGFS's client ignores a directory's sync, and its metadata server leaves names to its own file system's timer: 5 s on ext4, and 30 s on XFS. A model read that in its source; none of this ran on BeeGFS.
No call forces a name out, so only time helps. Waiting after every write would stop the lease. The first fix waited inside the append of the entry that lists a new checkpoint. A review by a model found that
a new leader or `kedge list` could read that entry meanwhile, and that the deadline did not count the wait. It now comes between the manifest and the entry, followed by a second listing.
If the entry itself is then lost, the next epoch finds a whole unfinished drain, and logs it again.
