# An independent check of the new data path

The data path was rewritten to compress chunks inside the snapshot buffer, to unpack them there for a restore, and to write
in the background. Someone who wrote none of it then checked it against [the promises](../docs/promises.md).

## Method

The recorder shared no code with Kedge or its fault suite, and is not in the repository. Its ranks were a C program on the
public header. Every byte was a function of the run, the step and the place, so each restore was compared byte by byte.

- **State:** smooth, noise, nearly all zeros, a mix within one shard, and a kind that changed every third step. Shards had 1 to 256 MiB, and one region changed its size.
- **Calls:** copy, deferred and cow, paced or back to back. Some runs closed right after a call, and restored at once as a new run.
- **Nodes:** with a disk or without, full or not, under default or tight caps, with `kedge run` or a launcher of the recorder's own.
- **Faults:** nodes and racks were killed, wiped and frozen, as were single agents, ranks and the store. Disks hung or crawled.
- **Checks:** restored bytes, the choice of checkpoint, IDs, pauses, caps, the exit status and pins. Each run ended with `kedge verify`, a wipe of every node, and a restore from the store.

It did not cut power or links, which the fault suite does. All nodes shared one busy machine, so a pause was judged without the
rank's wait for a core.

## What it found

Over 500 faults and 1,000 restores, of 185 GB in all, gave no wrong byte. No restore took too old a checkpoint, `kedge verify` found no damage,
and no pause broke promise 6. The faults that it did find were these:

| Fault | Cause | Mended by |
|---|---|---|
| Under `--watch`, an output that was flushed every 7 or 30 steps lost 2 or 10 steps, with exit status 0. | Growth in small pieces was taken as proof of an empty buffer. It proves only a flush at some time. | An open output needs `--output-flushed`. |
| A restore from peers took 397 MiB beside a state of 512. | Readers grew with the cores and the holders. | Turns for each place, by the bundle's size. |
| A hung disk took an agent with `--memory 100MiB` to 811 MiB. | Each file had write slots of its own, and every push began a new file. | A bound for the whole disk too. |
| With a hung disk, two racks and a cap of two snapshots, every restore failed for lack of room. | The node's copies had nowhere to go, and kept both buffers. | Such a copy is dropped once it is durable. |
| With a hung disk and `--disk`, the job never saved again. | A hung disk frees no room, and a full cap skipped the checkpoint. | The node does without a disk that is in trouble. |

The third came from a fix made during the check. Write slots had just been changed from the disk's to the file's, so that a frozen sender
could not hold them all. Repeating the check after each fix is what caught it. It also showed that the first fixes for outputs went too far:
they took a closed output for an open one, and the `watch-slots` scenario saved nothing.

Three of the five need a hung disk and a cap together. The suite had each alone, and its small states fitted under any cap.
Its byte model was also pure noise, so it had never made an agent compress such a shard in place. The `smooth` scenarios close both gaps. A restore
that leaves a chunk packed, and scratch that is never given back, are now planted bugs that they catch.

## The bound on memory

These are the peaks of an agent's resident memory besides its buffers, in MiB, on 32 cores, after the fixes above. Each is from one run.

| State of a node | Saves and drains | Then restores, a repair, another layout and `verify` |
|---|---|---|
| 1 MiB | 48 | 57 |
| 64 MiB, on 4 or 16 ranks | 103 to 107 | 116 to 132 |
| 128 MiB, on 4 or 64 ranks | 136 to 187 | 200 to 275 |
| 512 MiB, on 2 or 16 ranks | 203 to 238 | 256 to 295 |
| 2 GiB, on 8 ranks, on a slightly earlier build | 380 | 456 |
| 24 MiB, with calls back to back beside hung disks | 371 | |

The first bound, 112 MiB and a quarter of the state, came from saves alone and failed in most rows. The second added 8 MiB for each
core, which fitted until the readers no longer grew with the cores. The bound is now 384 MiB and a quarter of the state, and
the history checker holds the kernel's high-water mark to it.

It is measured, and not enforced by one budget. Nothing limits how many chunks overlapping saves compress at once. In the last row most of the memory
was Go's heap, with about 15 zstd encoders of 9 MB that the collector doubled. A window of 2 MiB and the library's option for less memory
make one 3 MB, and took that row to 270 in a trial.

## False alarms

- One run seemed to save nothing for 90 s. Its ranks closed before they heard of each save, and the next restore showed that it had been made.
- A first scenario for the hung disk passed on the faulty code, because its uneven shards left the sick node room. It has even ones now, and failed before the fix.

## A pause that was a death
On an overloaded machine, `tour` once reported a pause of 689 ms. The launcher had killed that rank 43 ms into its call, and the process took the rest to go.
The old limit of 3 s had hidden this way of counting. A call that never returns is now timed until its rank is sent the signal, against the same limit.

## Long pauses of `cow` ranks
On overloaded machines, two pauses took 0.69 and 0.74 s, and the rank had hardly waited for a core. Both ranks used `cow`. We guessed at a starved agent that held
the rank's memory lock. Six runs of `slow-partner` at once on six busy cores brought it back in 3 runs of 18, and a sampler took both threads' kernel stacks every 120 ms.

The guess was wrong. The rank slept in a write fault, and the library's helper thread, which serves those, was ready to run and had no core. In one pause of 1.2 s
the helper ran for 10 ms and waited for 1,259. The checker excused only the rank's own wait for a core, although promise 6 assumes that the rank has one, and
the helper runs there while the rank sleeps. It now excuses the helper's wait too, but for no longer than the rank slept.
A second model planted a sleep, a spin and a wait of 0.7 s, and each was caught. A planted helper that never got the core from its rank's own spinning thread was
mostly excused, so the time that the rank's other threads ran no longer counts. On a busy machine, that plant's six longest pauses then
still counted for 0.3 to 2.3 s of 0.7 to 6.9, and three were over the limit. The planted sleep counted in full.

A later review planted the sleep again. It was caught in 42 of 42 pauses on a quiet machine and 19 of 19 on a busy one, but with 32 spinners on 2 cores only in 13 of 19.
Time in which both threads waited was excused twice. The rank's own running and waiting now come off the helper's wait too.

The stacks also showed the helper getting new pages, which led to a real fault: [nothing bounded that](ready-buffers.md#after-the-call) once a `cow` or `deferred` call had returned.

A fourth run failed on a call that never returned, because its rank was ended. Such a call has no record of its wait for a core, so on a machine that is
overloaded tenfold the checker can still raise a false alarm.

## A stop behind a slow leader
`slow-partner` once saved nothing for 60 s. The cause and the cure are in [hedging.md](hedging.md#a-slow-leader-and-calls-back-to-back).

## The recorder, after these fixes
It checked 227 faults, 3,771 saves and 434 restores, and found no wrong byte. It flagged one restore that failed because another rank had died. The recorder was
ending that launch after a node's loss, so the error was right, and the next launch was offered the same checkpoint.

A second recorder, by another author, ran before and after the last fixes. Its three runs had 807 faults, 4,725 saves and 1,543 restores, and found no violation.
Of those restores, 123 began while a node's own copy was being written. It caught both faults that were planted for it. It does not check access, deletion, watched files or other layouts.

## A record of every interface

A model that wrote none of the code recorded six jobs at once: Fortran, Python, `kedge files`, SCR, VeloC and `--watch`. Its recorder is not in the repository.
Each job had six nodes in three racks and a store server. One rank held most of its 2 to 6 MB, and every value was a function of the step and the place.
Fortran and Python changed their ranks and blocks between runs, used copy-on-write in half of them, and had outputs.

Nodes, racks and leaders were killed, frozen, wiped or given an old disk, often while the store was killed or frozen. Between those came rollbacks,
new allocations, purged files, backups put back, replaced runs that saved on, and runs that had not restored.

| In three records of 200 to 300 s | Count |
|---|---|
| Faults; those that hit a leader; store outages | 518; 296; 247 |
| Saves; restores; those on another layout; outputs compared | 3,352; 785; 197; 874 |
| Pins; during a leader's fault; during a fault with a store outage | 847; 335; 365 |
| Allocations; rollbacks; purges; backups | 82; 40; 38; 22 |
| Lies planted in the records, for all 15 promises; those caught | 237; 237 |

No restore gave a wrong byte or row, or too old a checkpoint. Promise 13 was broken in two ways. [A drain succeeded without a pin](bugs/drain-wait-passes-cut-pin.md) 13 times, and not in the record after its fix.
[A pin went with its nodes](bugs/pin-owed-while-store-is-away.md) 8 times, which is open. Twice, `kedge run` began during a fault on agents that it had not started, and exited with 2 or 3 instead of waiting.

These alarms were the recorder's:

- A block that has not moved gets its own saved halo back, even if other blocks have moved.
- A lost pin whose record has gone is listed by its ID, with step 0.
- `VELOC_Restart_test` gave `VELOC_FAILURE` when its agent was killed. VeloC has that one result for an error and for no version.

In a trial, three frozen processes ended by `SIGHUP`. No sender was found, and it did not recur.

The recorder did not cut power or links, fill disks or use MPI in Fortran or Python. Only the watched job took a step twice.
For promises 7, 10 and 11 it looked only at the default caps, the credentials' mode and one foreign file.

The same model read the scripts that had been changed for owed pins. Six of the seven still fail on 0.3.0, and `exit-status` still catches `missed-pin-forgotten`.
The seventh, `saved-pin-called-missed`, passes with the guard in `newMiss` taken out, since ranks no longer repeat their pins.

## A record of S3 and diskless nodes

A model that wrote none of the code added five jobs to that recorder: Python and `kedge files` on MinIO, and a C program on diskless nodes with 2.65, 2.3 and 1.25 states free. Its largest node had 512 MiB, and its store took 60 MB/s.
Half of those agents had a cgroup limit of their own, and half shared one with the ranks. The new checks are of kills for memory, peaks, skips in calm, the status's note, saved checkpoints in one domain, the key's absence from the bucket, and others' uploads.

| In two records of 200 s, on a busy machine | Count |
|---|---|
| Faults; those that hit a leader; store outages | 397; 212; 202 |
| Saves; restores; pins | 2,568; 662; 513 |
| Allocations; rollbacks; purges; backups | 78; 37; 22; 17 |

No restore gave a wrong byte or row, or too old a checkpoint, and no pin went untold. Each new check caught its planted lie. Once, [the kernel killed an agent](bugs/takes-dead-ranks-memory.md).
Trials by hand found [ranks killed for the drain's copy](bugs/drains-copy-kills-ranks.md), [a silent turn to the store](bugs/unequal-racks-untold.md), and [skips on unevenly loaded nodes](bugs/uneven-load.md).
Crashes and pins just after a save, partners that called 25 s apart, `--copies 3`, mixed nodes, state that turned to noise, and commands across an outage with a change of leader all went right.

Two of the recorder's alarms were its own. A block gets its saved halo back even if another rank now has it. And a node without ranks may pass 2.65 states under a shared limit, so only an agent's own limit bounds its peak.
The diskless jobs had no purges or backups, and no job had its links cut.

**Second reading.** With little memory, the simulation excused any copy that a node dropped on the leader's word, and let any gap at an epoch's start pass over saved work. Both are judged now, and 300 seeds pass.
`checkHeard` excuses an ID that was given out twice only after a backup. The four stories and the tests that replaced four deadline scripts each fail with their bug put back. They no longer move real bytes, and
nothing now counts the bytes of a last drain after an outage; a test of hedging stands in for that.

## A last record

After the fixes above, a record of all eleven jobs had 204 faults, 1,427 saves and 332 restores. It found no wrong byte and no loss, and raised one alarm:
[a diskless job could not restore after a rollback](bugs/rollback-behind-pins.md), which is open. The checker caught 166 planted lies and missed one, an emptied list of checkpoints in that same job.
That check forgets earlier saves at a rollback, and the job saved nothing after it.

## A record of hand-overs, sick racks and ensembles

A model that wrote none of the code added nine jobs to that recorder. They run under `kedge run`, on hosts that each have a network namespace and a disk, with a directory as the store.
Every cell of their 3 MB depends on each step so far and on the run that took it, so a restore cannot mix two runs' work on one step unseen.

| Jobs | Faults | Checks, besides bytes, rows, IDs, pins and the choice of checkpoint |
|---|---|---|
| Two chains of hand-overs, onto 2 to 6 ranks | Either side, a leader or a rack is killed or frozen, or the sides lose each other, at one of four stages. At the release the old nodes are wiped, and often a new rack. | No two allocations commit, and every kept checkpoint verifies. Without a fault, no step is done twice and the store is not read. After a failure, the old side goes on. |
| One with `--same-nodes` | No rack, one or two are replaced, or all nodes are killed. | Pins are durable at the stop. A loss is told, and needs two racks. |
| Two with spares | A rack loses 10 to 50% of its packets, flaps, or is cut off one way or from some racks. All links get thin or lossy. | The ranks and the lead leave that rack, in at most two relaunches. No other node is replaced. |
| One with `--keep 100` | Racks are sick, killed, wiped or frozen, or get an old disk. | Each list has the last 100, their copies verify, and a rollback by 75 restores. |
| Three members of an ensemble | One node or most die for good, and racks freeze or are sick. | No node has two members' ranks, and all finish. |

Two runs of three wait before they restore, so that Kedge reads ahead. Only the bytes of that are checked, and not its time.

The first record of all twenty jobs that had no fault of the recorder's own had 125 faults, 1,837 saves and 182 restores, and raised no alarm. The checker caught all 308 planted lies.
It now also catches the one that it missed last time, since a list must hold the newest durable step or a later one. No record had a wrong byte or a loss. Records of single features found three stalls:

- **A dead successor was awaited for a checkpoint that it had deleted,** in 2 of about 110 hand-overs. The cession names a checkpoint that is kept only for its drain. The successor has the donors forget it, and dies before
  the store log says so. The old side then waits 20 times `--restore-wait`, and serves no other hand-over meanwhile. A story shows it. Writing a log entry at the deletion does not cure it, since the nodes hear first.
- **A member in two racks stopped beside free spares,** when the rack that was cut off kept the lease. No spare could join that half. A script showed it in 5 runs of 5 with a save under way, and in 1 of 6 without.
  By the code, a half gives way only once its nodes no longer report the run.
- **A member in two racks hardly saved while one lost 20% of its packets.** Losses can be told only among three domains, and an ensemble's spares have no agents.

Twice, a member also relaunched on a former node that was still held to be sick, and left it within a second or so for a spare.

These alarms were the recorder's:

- A rollback gives its checkpoint a new ID.
- `kedge verify` fails for a lost checkpoint even if it was passed over.
- While all the old nodes are frozen, the successor lists only the durable checkpoints.
- An overloaded job may have no restore that promise 1 binds, so a lie about one is caught under promise 4.

The new jobs had no Slurm, no watched or diskless hand-over, no outage of the store, and no single thin rack. A member is required to save only once its rack has healed.

A second record, of 109 faults, 1,635 saves and 158 restores, failed at a load of over 600 on 32 cores. The watched job met a fault every 10 s or so, its launches took about as long, and it saved nothing for 150 s.
It saved as soon as the faults ended, and also under that seed's faults when it ran alone on a less busy machine. So the load is the likely cause, but nobody timed the parts of those launches.
