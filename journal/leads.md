# Leads

Models that tested Kedge or its fixes saw each of these once, or only by reading. A model then tried those that could be a loss or a wrong answer.

## Still open

These cost time or end in an error, as far as is known. They were not tried again unless the line says so.

### Seen since release 0.6.0

- A drain or a cold restore misses 90% of the store's rate if it is short and its one server has a low knee, or if stripes with a knee hide behind one address: [gateways](gateways.md).
- With [2,048 agents and small shards](two-thousand-real-agents.md), the tuner can keep too few readers for half a minute, and gives a drain too many streams. Among 8,192 emulated nodes, a lost leader costs more than in 0.6.0. Neither was traced.
- One recovery in five campaigns of this build took 37 s, where the worst of 0.6.0's three was 7.2 s. One after a cut rack in the scenario `watch-prunes` took 26 s, against about 6 in the others. Neither was traced, and neither has come again since [a silent host gets no leeway](judging-a-death-once.md).
- In one diskless campaign with a small job of keepers, on a starved machine, a `kedge run` ended with status 2 near a change of allocation, and so needed a person. The log was not kept. It has [not come again](campaign.md#the-status-2) in 18 such trials.
- On the hard schedule, a node that had been evicted for its crashes got ranks again late in the allocation, and the job then failed three times and left that allocation. No person was needed. Whether it had no other node left was not checked.
- Among 2,048 agents, a node that froze after late heartbeats cost a second launch, in both of two runs. The log was not kept.
- In [the run of 1,000 nodes](a-thousand-nodes-unattended.md#what-is-left), a drain's last bundles went two at a time for 25 s. An evicted node was called at fault when the crashed launch's own save committed. A restore counted bytes from the store and from peers as from memory.
- On [96 full machines](full-nodes-on-96-machines.md#where-the-time-went), a save cost more than 0.6.0's in all three rounds, and on 4 and 24 a running drain did. Neither was traced.
- The event `rank-died` names the first node in the list that has a dead rank, which need not be where the crash began. No eviction goes by it.
- At a load of 400, a leader whose own link was out for 1.43 s was called lost 0.5 s after its return, and came back 1.3 s later. A new leader gives the last one no time to find it.
- A failure [costs more than in 0.6.0](what-the-rules-for-outputs-cost.md) for each GiB in a file of `--output`.
- A SIGTERM to `kedge run` alone ends a chain and sends no event. Two bad nodes that get the same ranks in alternate allocations clear each other, which costs two relaunches in each: [the trials of the launcher](breaking-the-launcher.md).
- A diskless spare that was full before an outage of the store may fail a restore until the store is back. That comes from reading.
- Above 32,768 ranks on nodes of mixed sizes, Slurm may place a script's steps differently if their `-c` differs, and so part ranks from their `kedge files` directories. The manual says so, and nothing refuses it.
- On Slurm 25.05, the plain `srun` of `TestSrunWithNodesInAScript` landed on the dead node, and the test failed.
- After the change to one beat, a recorder saw six pauses of 0.36 to 0.48 s on a machine with a load of up to 137, and none before it. That is within promise 6, but has not been repeated on a quiet machine.
- `fortran-wait-repeats-unrecorded.sh` hung once on an overloaded machine, and [never again](flakes-after-0.6.0.md#not-traced).
- A first leg of a watched program that does nothing may pass for finished, if the store has a spin-up's checkpoint. That comes from reading.
- A restore copies and sums all of an output's saved rows, at about 4 s a GiB, where a copy needs 0.5.

### The leader and the nodes

[Another file](leads-stalls.md) has those that were tried since release 0.5.0.

- While the nodes of all other rows are slow or lossy, a row keeps both copies, and only the status says so. Those nodes could take a further copy that no save waits for, as [a fixed bug](bugs/returning-rows-take-no-copies.md) suggests.
- A lossy leader now and then costs more than 15 s. [sick-racks.md](sick-racks.md) has that and the other gaps.
- Saving resumes only 10 to 14 s after a leader of 8,192 emulated nodes freezes. [a-leaders-memory.md](a-leaders-memory.md) has a trace.
- Cancelling the old Slurm job in the middle of a hand-over delayed the restore by about 30 s.
- By the code, a restore's wait for the store can hold a checkpoint that was reported saved, if only the nodes know of an earlier gap.

### Buckets, GlusterFS and diskless nodes

A model tried the first. The others were seen only by reading.

- Four mounts of GlusterFS 10.3 that keep cuts of one output at the same moment hang in a lookup, within six rounds. They do so with `link`, and also with `O_EXCL` in its place, so that change was taken back.
  The hang came before two links could be seen to succeed, which would lose a cut. A restore checks its mark's sums, and so would fail and not be wrong. In a job it takes a thawed rank within the very call of its successor. Turns by `fcntl`, as the store takes, should cure both.
- A diskless node that has never had ranks may fill their memory with copies that the store lacks. Their restore waits for the drain, but ranks that need far more than their state could be killed first. A rank that dies just as its node's last rank calls could raise the room.
- On a large full node where only one rank waits for the agent, paced work shrinks to that rank's core.

A part that is under way can outlive its upload's abort. By the code, a failed write then removes its note, so the part takes room in the bucket until the server expires it. No checkpoint is harmed.

This was seen once.

- On an overloaded machine, something killed a `kedge local up` in a script's set-up. The kernel had logged no lack of memory.

## Repeated, and fixed

Each test failed before its fix.

| What went wrong | The fix | Test |
|---|---|---|
| A run that outlived its epoch committed before any earlier record was known. Its NaNs were compared with nothing, so the clean checkpoint got no pin. | Such a run waits for the nodes, as a new one does. If no record comes within `--restore-wait`, there is still nothing to compare with. | `TestARunThatOutlivesItsEpochIsComparedWithItsLastCheckpoint` |
| `kedge recover` dropped an unpinned checkpoint whose directory was away. | It stays listed as lost, unless the log is damaged or from another time. | `TestSalvageKeepsListingACheckpointWhoseDirectoryIsAway` |
| `kedge recover` listed a checkpoint as durable whose manifest had only one copy. | It writes the other. | `TestSalvageMendsTheManifestOfWhatItLists` |
| A rank heard that a mended checkpoint was durable while the store log still called it damaged. | The rank waits for the log, as `kedge drain --wait` does. | `TestARankHearsOfAMendingOnlyOnceTheStoreLogHasIt` |
| A program that closed Kedge and opened it again replaced its own run, if one rank's last call was late. | The next run waits while the last has ranks, and none has died. | `TestAProgramThatOpensKedgeAgainWaitsForItsOwnLateRank` |
| A node's old record of a deleted checkpoint came back as lost. | The log keeps the ID of the newest deleted one. An older record that is not whole is not listed. The first fix deleted it, and so broke retention in 11 of the simulation's 600 seeds. | `TestAnOldRecordOfADeletedCheckpointIsNotListedAsLost` |
| In campaigns, some bundles reached the store almost unpacked. They were of a checkpoint that had been restored, which unpacks it in its buffer, and drains, repairs and peers read that first. The codec was the first suspect, but none of 9,000 chunks of that data stayed raw. | A copy and a drain pack whatever comes raw. A spare with a disk pays for that once, with about 0.7 s of a core for each GiB, and writes half as much. | `TestWhatARestoreHasUnpackedIsPackedAgain` |
| `kedge verify` said that a node does not hold a bundle. | A check is left out if its node has given the copy up since it was queued. A copy that goes during its own check is still reported. | `TestVerifyDoesNotAskForACopyThatHasGoneSinceItBegan` |
| A check that waited 30 s behind others on its node counted as failed. | Their progress counts for it until it begins. | `TestACheckThatWaitsBehindOthersOnItsNodeHasNotStalled` |
| `kedge events --follow` missed events after a backup was put back. | It tells epochs apart by their nonces. | `TestAFollowerMissesNoEventsAfterABackupIsPutBack` |
| Without `kedge run`, a pin just before a power cut was forgotten. | [It is recorded before its call succeeds](owed-pins.md). | `test/e2e/pins/pin-dies-with-its-node.sh` |
| An output could not be rolled forward over more than 64 cuts. | There is no limit. A cut is open only while it is read. | `TestAnOutputComesBackFromBehindAnyNumberOfCuts` |
| Once the empty `NAME.cut-N` of a failed move had been deleted, the move's line claimed the next cut, and a roll forward was refused. | No cut takes the number of a listed move. | `TestTheEmptyCutOfAFailedMoveMayBeDeleted` |
| `kedge files save` took another job's directory for its own, if their buckets differed only in the server. | [The note has the server too](bugs/s3-namesake-directory.md). | `s3-namesake-directory.sh` |
| A diskless node that had never had ranks took so many copies that its first restore failed. | [The leader makes room](bugs/rollback-behind-pins.md). | `TestARestoreThatLacksRoomCostsItsOwnCopiesLast` |

Those about backups, lost logs and rollbacks are in [a file of their own](bugs/rollback-and-record-leads.md).

## Struck

| Lead | Why |
|---|---|
| A later record's notice might hide a pin that was committed and never saved. | The pin is then listed as lost, and the drain fails. `TestAPinThatOnlyALaterRecordTellsOfFailsTheDrain` passed with no change. |
| A checkpoint that the rule was owed was dropped after a restart with full disks. | A new leader keeps all that wait already, whatever the caps say. `TestANewLeaderKeepsWhatIsOwedThoughTheDisksAreFull` passed with no change. |
| With the test store `kedge://`, notes of pins outlived a reset. | The notes are gone. |
| `TestMinIO/unfinished_uploads` found an upload after its abort. | The test let a part race the abort. By itself, MinIO still listed 479 of 780 uploads whose part was raced so, and none of 1,286 whose part had ended. The test's proxy now passes one request at a time. What the race costs a job is above. |
| Watched files named like `t{step}/amr_{step}.{rank}` had whole sets passed over. | `--watch` no longer goes by the order of writes. Five runs of five drifting ranks, each with a crash, ended with 0 at their last step. |
| Five leads about a watched job's slots: a directory that was made early, a mesh that was written once, a link in another slot, an emptied slot's time, and pointers to slots named `a` and `b`. | `--watch` has no slots or pointers any more. |
| Python's guard against a late step could not fire at step 1, and a long list behind a setter paused a call for 0.8 s. | The guard and the setters are gone. |

## Not tried

A halt that races a leader's death, a real sshd and real NFS.

## Memory and pauses that were not tried

- On an Intel machine, a plain call after a deferred and required one took longer than promise 6 allows. [The fix](bugs/pause-after-lazy-required.md) has run only on AMD, and a plain call still dirties the pages of a new buffer itself.
- A spare, or the one partner of many nodes, holds [lists of regions](bugs/million-regions-memory.md) that no cap counts. The diskless rules do not count them either, though an agent sees them in a cgroup's use.

## Found just before release 0.5.0

Models found these. None has a test that is expected to fail.

- The independent record of 893e90d7 raised one alarm in 267 faults: while one rack flapped, a node of a healthy rack was replaced. The machine was overloaded. The cause was not traced.

## Found since release 0.5.0

Models noted these while they fixed bugs, or tried to break the fixes. None has a script yet.

Models that had not written the changes found that these tests cover less than they did:

- `old-log-revives-abandoned` now runs `kedge recover`, and `foreign-takes-late-own-id` no longer does.
- `cut-fails-one-rank` no longer has one rank retry alone.
- The two plants of `added-nodes` also remove the doubt of remounted disks, which would hide them. A scenario whose disks stay in place would not need that.
- `probed-pin-gets-rank-killed` and `one-squeeze-empties-all-nodes` wait for the agent, so they do not show how fast memory comes back.
- Two tests of `floats` no longer check a limit on the pins for NaNs.

Later testers, also models, left these without a script:

- With tiny racks, a lossy link may be blamed on the wrong one, and a save over it may record only its owner as a holder.
- `diskless/pin.sh` failed once in CI, as its first drain ended, and its message was lost. Over 140 repeats passed. A call that came while copies waited for their look at the store would fit, and that has been fixed.

Models that tried to break the latest fixes left these. They saw most of them only by reading.

- A job that a step of `kedge launch` submits keeps its `KEDGE_RUN`.
- The first pin with no agents after each allocation spends an epoch, which the limit on IDs does not count. A clock that is years fast can put the epoch beyond a later `kedge recover`.
- A list with no agents looks at one checkpoint after another, so it may time out on a slow bucket.
- An encrypting bucket that answers a wrong sum with another code than `BadDigest` would fail every write that has one.

## Found just before release 0.6.0

Models saw these only by reading.

- A rule's checkpoint that was once unpinned, or is marked lost, may be out of reach and still allow status 0.
- With skewed clocks, a reset may not settle a fork, since only a rollback dates its choice.
- The overview confirms one checkpoint at a time, which may defeat the bound of 4,096 files.
- With the mark `{time} `, a row such as `2. Oslo 4` may pass for a legend, and come twice.
- Without `--output-flushed`, a watched pattern of monthly files may stop the saves once a month is finished.

## After the work on speed

- A simulated restore can find no memory for good beside an earlier allocation's copies. To see it, take `|| !ro.fleet.Pace().StandsBy()` out of `roles/voters.go` at e1bd7741, and run `TestLittleMemoryCostsOnlyTime` with seed 5. It is not traced.
- The leader may bear a stalled agent for 100 s, but a rank gives up an untimed wait for its agent after 30 s. Read.
- A drain that fails at its end may count as progress for ever, and a manifest that was only glanced at may not be read again after one failure. Both are from reading.
- A relaunched import whose input had changed replaced its first checkpoint, with status 0. Seen once.
- A save that spans a suspension may lengthen the lead before a deadline. Read.
- A chain whose successors run the model may hold back the rule's checkpoints, as [keepers did](bugs/keepers-starve-the-months.md). Read.
- Tiles that are protected in a random order still restore in quadratic time.
- In one run of `shrunk-job-comes-back-whole.sh`, Slurm killed the new allocation's steps on a node that the last one had given back. A guard had stayed there, and now leaves, but that was not shown to be the cause.
- `TestASickNodeHoldsOneCheckpointAtATime` failed once under the race detector, on a busy machine whose disk was nearly full.
- In one run of `unreachable-holder.sh` on a busy machine, `kedge status` had no address for a living node, just after a save. The set-up now waits for it. A new leader is the likely cause, but that is not traced.
