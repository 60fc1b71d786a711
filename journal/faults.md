# The fault runner and the checker

**Problem.** The simulation checks the control plane, but not sockets, fsync, userfaultfd or the data path. Those
need real processes, and a judge that cannot share their mistakes. The checker was written from the ten promises
before the service ran, and imports none of it.

## Decisions

**Rules over a record, not a linearizability search.** Whether a checkpoint may be lost depends on which faults hit
which domains, which a register model does not express. The rule that took most thought: "saved" has two copies, one
synced, so a loss is excused only if one domain was wiped, corrupted or out of reach *and* another lost at least its
memory, since the checkpoint was taken or last seen repaired. Excusing any two faults would have hidden a missing
fsync, because a power cut is a fault in every domain.

**A shard carries its run's name.** The model is deterministic, so two runs hold the same bytes at one step, and a
restore that mixed them would pass. A stamp region makes each digest name one call; the final digest leaves it out.

**Ranks keep step by the clock.** Waiting for each outcome allows no overlapping attempts. Waiting with a timeout lets
ranks on a dead agent, whose calls return at once, run ever further ahead. A common tick needs no MPI and no shared files.

**Namespaces and `ip rule ... blackhole`, not proxies or nftables.** A proxy acknowledges TCP, so it cannot be silent,
and cannot tell who is calling. Routing rules need only iproute2, work in a user namespace, and can match a port, which
gives "chunks blocked, leader heard".

**A pause includes the next rewrite.** Under cow the stalls come after the call. Timing both from outside overstates
the pause by one step's work, and needs no trust in the library's own figure.

## Bugs found

| Scenario | Symptom | Cause |
|---|---|---|
| `full-disks` | 0.4 s of ENOSPC on all disks, then 297 skips and no save for a minute | Attempts that could never sync were not skipped, and eight of them blocked all later ones. |
| `damage-all` | `kedge_restore` never returned | A reader gave up its store slot between its two last looks, so "all copies are bad" and "waiting for a slot" alternated for ever. |
| `steady` | 35,000 files in the store after 12,968 drains, and the store full | Deletion was serial, drains were parallel and did not wait for it, and the log was compacted only after a whole sweep. Now deletion holds drains back. |
| `damage-log` | A durable checkpoint lost, though `kedge verify` ran between the damage to its two manifests | Verify read bundles only. |

None gave a wrong byte. The first 58 scenarios found two of them; the other two needed a long run and a second look at what verify claims.

## Bugs planted

`internal/lab/chaos/plant.sh` makes each edit in a scratch copy.

| Bug | Scenario | Caught by promise |
|---|---|---|
| Commit with one copy | `unsent` | 1: listed as lost with no cause |
| Each node taken for a domain, so partners share a rack | `each-rack` | 1: no restore after one rack |
| No fsync of bundles | `unsynced` | 1: no restore after a power cut |
| No fsync of commit records and store files | `unsynced` | 1 |
| Pins collected | `operator` | 8 |
| IDs start again after a reset | `damage-all` | 5: one ID, two runs |
| The second half of a region not write-protected | `rival-runs` | 3: bytes never held at a call |
| Chunks not verified on reading | `damage` | 3 |
| Fall back past the newest durable checkpoint | `damage-all` | 4 |
| A call that waits for its agent as a required one does | `freeze-agent` | 6: a pause of 8.6 s |
| The sweep deletes any `*.bundle` | `tour` | 8: a planted file gone |
| Any client certificate accepted | `strangers` | 10 |

**The missing fsync of bundles was missed at first.** Bundles are written with `O_DIRECT`, and ext4 has one journal, so
the fsync of the commit record on the same disk saved their metadata too. A file system that logs by inode would lose
them. `unsynced` now puts the records on a second file system, and catches it. Any power-cut test on one ext4 has this blind spot.

The reused ID was first planted as IDs that start again in each epoch. One run showed one ID for two steps; in the
next, agents crashed before any ID was reported, which fails the run but proves nothing about promise 5.

## Where the checker was wrong

- With two racks, a healed partition was followed 0.4 s later by a new epoch, which failed one restore with "probe
  again". The checker allowed that only for a fault that began during the restore. It now allows `KEDGE_EUNREACHABLE`
  within 5 s of a fault's start or end. An older checkpoint or `KEDGE_ELOST` is still a violation there.
- A checkpoint whose manifests are both gone is listed as lost at step 0. The checker took that for a reused ID.
- `steady` first saved as fast as it could, and failed on the agents: from 84 to 119 descriptors and from 24 to 33 MB.
  Its rate had risen from 4 to 70 checkpoints a second as other work on the machine ended, and both figures follow the
  rate. At a fixed 40 a second, with the same limits, both stay flat over all 22,000.
- `spoil-rack` relaunches in the middle of a restore. The runner kills ranks one by one, and once, in some 6 ms, two heard that
  another had left. That error is right, but no record showed the kill until the processes were gone. The runner now notes
  when it begins to kill a run, which excuses that one error in that run.

## A second look

**The allowance for `KEDGE_EUNREACHABLE` was too wide.** Nearly every restore in a scenario is within 5 s of some fault, so
the code was never a violation, and a unit test had been given a 6 s wait to keep passing. Now the fault must be on the run's
own nodes, or the error must ask for a new probe or launch. A planted restore that gives up while one rack is away is caught.

The other changes held. The shrunken `tour`, `unsent` and `strangers` still catch their planted bugs, and `unsent-racks` has the
old size. At its capped rate, `steady` catches drains that outrun deletion. Uncapped, 12,002 checkpoints passed too, though
an agent's highest count of descriptors by quarter was 113, 133, 175 and 166, on a machine whose load varied.

Seed 9013 then stopped three of 65 scenarios from saving, and two more faults were found by hand:

| Where | What was seen | Cause |
|---|---|---|
| `full-disks`, `tight-memory` | No save for a minute | A replica that was partly in memory and partly streamed made its own writes wait for its own turn at the disk. |
| `diskless` | The same, after an agent's restart | The agent came back between two ranks' calls and sealed the attempt with one. It never looked at a sealed attempt again. |
| The README's loop, with an array of another size | Two checkpoints later the job's real ones were gone | A run whose restore had failed could checkpoint. |
| A store without its `log/` | "No checkpoint yet", and the old checkpoints were swept | An empty log was taken for a new store. |

`damage-log` was wrong once: the allocation ended between a log entry and its twin, so it damaged the only copy. Agents
rightly asked for `kedge recover`. It now leaves such an entry alone.

## Ten seconds in `cut-data`

With a rack's chunk port blocked, saving once took 10.6 s to resume. Twelve more runs showed it in six, at 10.3 to 11.0 s, and all of
it in the probe. The killed run's last checkpoint was captured on every node, so the new run waited the full 10 s for copies that
could not pass. Giving up when pushes stall was rejected: at an interval of 5 minutes, 10 s is a cheap bet on a link that may recover.
So the wait after a failure is now no longer than the work at stake, and at least 1 s. A pinned or required checkpoint, and a run
that closed in good order, still get all of it. The same twelve runs, beside other scenarios, then had worst times of 0.75 to 5.1 s.
What is left was not traced; it is near the 3 s after which a push to a silent partner fails.

## Descriptors

They were bounded, but by the rate. Nearly all were sockets that the owner had closed: a holder learnt of that only when its
second beat failed, so it kept 1.5 s worth of finished pushes. It now reads the connection. With `steady` uncapped, sampled every 2 s on a loaded
machine, an agent had 65 to 161 descriptors before (51 checkpoints a second on average) and 25 to 38 after (30 a second).

## Torn writes

Every file gets its name only after its sync, so an honest disk can tear only temporary files. `torn-writes` tears those, and also
finished files, as a disk that ignores flushes would: short, zeroed or stale from a sector on, or with one sector missing.
Unit tests tear log entries and manifests at every byte, and commit records at the edges of their parts. Nothing was misread.
A torn newest log entry with no twin still needs `kedge recover`. It was most likely never acknowledged, but a lost twin looks the same.
The scenario once made that case by mistake: it tore a temporary name that was a second link to a synced entry. It now leaves those alone.

## Not covered

Clock jumps, since Go reads the clock through the vDSO and time namespaces do not move the wall clock. Writes to
different files that a disk reorders across a flush. A slow disk. Corruption of a snapshot between its copy and its hash, which nothing can detect.

## A torn history

A soak's history could not be read: a rank was killed in the middle of its one `write`, which stopped at a page's edge, and the
next writer went on from there. The reader now drops such a stump. That soak, of 403 node failures, then showed no violation.

## Each promise against its check

Writing the list of checks showed where none existed, and two faults in `kedge clean`.

| What was seen | Cause, and what changed |
|---|---|
| After a flipped byte in the store, `kedge clean` succeeded and the job could not restore | It deleted two good copies on the word of an unread third. Waiting only for known damage to be mended was tried, and misses this case. It now reads back what the nodes still hold, which costs one read of each such checkpoint. |
| `du` gave 64 to 81 MB a node both before and after a clean | Dropped files are kept for a minute to be written over. The test counted only `*.bundle`. A node with no ranks and no bundles now deletes them at once. |
| No scenario's shard was over 12 MB | A rank asks for 16 MiB at a time, so copying during verification had never met a fault. `streamed-restores` has 22 MiB. Three soaks with shards of up to 33 MiB (236 node failures; one under a cap of 1.27 times the shard, one on 150 Mbit/s links) and `damage` at that size showed no violation. |
| The planted `max_stall` of a minute was no longer caught | With an offered buffer the call returns, and the rank then hung in `kedge_wait`, which is no pause. The bug is now planted in the call's own deadline. |
