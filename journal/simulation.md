# A seeded simulation of the control plane

## Problem
The fault runner on real processes reaches a few hundred interleavings an hour. Bugs that need three faults within the
same second would wait for a user.

## What is real and what is a model
The catalog, coordinator, store log and epoch watcher are the service's own code. Store work runs as coroutines
(`iter.Pull`) that stop before and after each operation, so a process can be frozen or killed between any two, and an
operation can fail before or after it takes effect. Nodes and Raft are models. The Raft library draws its timeouts from a
source that cannot be seeded, so with it a seed would not replay; `internal/quorum` has its own tests under `synctest`.
The model keeps what matters above it: deposed leaders that go on stepping, and entries in doubt.

## What it found
The first 200 seeds ran before any real agent existed.

| Seeds run | Fault | Fix |
|---|---|---|
| 200 | A new epoch stopped waiting when only one domain was absent, since a record is kept in two. With old disks in the others it restored an older checkpoint. | The shortcut is gone. It saved `restore_wait` in a rare case, and broke a promise in a rarer one. |
| 200 | A record that was never reported saved was adopted, and counted toward `keep` while only one domain had it. | Retention counts a checkpoint once its record is in two domains. |
| 1,500 | Ranks that had their bytes waited for ever on a rank that was connected but had left the restore. | The wait is for ranks in this round, and has a deadline. |
| 2,300 | An idle epoch forgot an absent node that held the only record of a newer checkpoint, so the next epoch did not wait for it. | Nobody is forgotten until the epoch has saved. |
| 3,800 | With `keep` 1 and the store down, the first save was reported once retention had collected it, though the store did not yet know that the job had saved. A later restore said "no checkpoint yet". | The gate is on outcomes, not on retained checkpoints. |

## Where the oracle was wrong
Three times it expected too much: it did not count adopted records as saved, it missed a checkpoint whose copies all rotted
before its commit, and it expected a restore of one that retention had rightly collected while stray copies remained.

## What it did not find
A cluster on a copied store starts with an empty roster. The coordinator worked out `keep` only when the fleet changed, so
its first step ran with `keep` 0 and collected every unpinned checkpoint of the copy. The simulation never copies a store.
The stored-format test, which does, failed on its first run. `keep` is now set from the start, and retention never goes below 1.

A second reading found each change right in kind, and two of them too generous. Any newer record counted toward `keep`, even
one that was lost or passed over. A checkpoint was excused once its synced copies were gone, even if a good one was still in
memory. Both are tightened: commits, saves and collections are now held to the reports that their leader had received.

## Can it fail?
`internal/lab/sim/plant.sh` plants 14 bugs, and gives each 300 seeds. At first it missed six: no wait for half the roster,
no barrier, ignored gaps, unreachable checkpoints counted toward `keep`, a record in one domain, and a first save that the
store did not know of. Checks of outcomes see such a bug only when further faults turn it into a loss, so the decisions are
now checked too. New faults cut a bare quorum off from the store, rot a rollback, swap an allocation's nodes and copy the
store. Some clusters are diskless, mixed, or keep three copies. All 14 are now caught, and the stronger simulation found four
more real faults, which are in [the review](review.md).

`go test ./internal/lab/sim -seeds 10000 -v` then passed, with 33,602 epochs, 372,164 commits and 97,092 shards restored.
After a later change to the coordinator, one seed of 10,000 failed, and the oracle was wrong a fourth time: both holders of a
bundle, diskless and in two domains, died between their reports and the commit. That is now excused as rot is.

With the ambush of [passing over](passing-over.md) there are 18 planted bugs. The oracle was wrong once more: a checkpoint that had left
the store in good order, was adopted again from a node and then pinned, was expected in the store log before its new drain had ended.
Once `kedge clean` has had the copies dropped, rot in the store alone excuses a loss. With the ambush, and an attempt deadline of
2 minutes in half of the seeds, it found five more faults, which are in [the review](review.md). 10,000 seeds then passed,
with 37,496 epochs, 325,543 commits and 91,426 shards restored.

## Real agents through hours
**Problem.** Three faults hid because the nodes here are models, and real agents only ever met small states: a copy of over two minutes
started again for ever, a drain excused any hang, and a hung disk stopped every save.

| Way to a simulated clock | Why not |
|---|---|
| Sockets, disks and chunks behind interfaces, under `testing/synctest` | Its clock stands still while a goroutine waits on a socket or a mutex. The data path works on the kernel's socket options and queues, so a stand-in would replace the code under test. |
| Shorter deadlines in real time | It tests other constants than those that ship. |
| **Go's `faketime` runtime** | Chosen. It polls the network before it moves the clock, so agents keep their TCP, TLS, Raft and files. |

With cgo that clock never moved, since the runtime counts cgo's spare thread as running. The runtime's monitor thread also took half of the processor time. The test builds
with those two lines of `runtime/proc.go` changed, through an overlay, and fails plainly if a release of Go has changed them. Half an hour then costs about 11 s of a busy core.

**What is real** in `internal/lab/hours`: four agents, the leader, Raft, the store log, the supervisor with its polling and its drain, and all default
deadlines. **What is not:** ranks are goroutines that call the agent, with no C library. A node has 128 ranks of 64 KiB, and every rate is divided by the same
4,768, so times are those of 40 GB. Links and the store are waits. A healthy disk takes no time, and its writes block in place of
going on in the background. No processor time passes, and no node is full, so the beat is not exercised. The kernel's part is not seeded, so a run does not replay exactly.

**It can fail.** On the data path of 0.2.0, links that took 200 s over a copy saved nothing.

**Where the model was wrong.** With 256 KiB of socket buffer for each stream, a quarter of a node's state lay in the kernel. The sender saw no progress for the
last 50 s of a slow copy, and one of two runs had a checkpoint skipped at its deadline. At full size those buffers hold a hundredth of a second. The relay now has 16 KiB.
Nearly half of the processor time went to reading the machine's memory limits, which are now a constant.

**A clock that stands still ends no spin.** Once drains ran in rounds, seven of nine runs never ended. Two waits in `sched` count on time passing while
they work: a worker spins while another plans, and a round is planned again until a beat that is under 125 µs away has come. Both are 0 in the simulation.
A drain's short last beats were suspected first, and lengthening them changed nothing.
