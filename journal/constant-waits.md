# Every constant wait, at full size

The tests' drains take seconds, so limits of one, two and ten minutes were never reached there, and fired in plain use at full size. This lists the product's constant waits, in Go, C and Python. Periods of polling, lifetimes of caches and thresholds of a verdict on health end no work, and are left out unless they can raise an alarm. Python and Fortran have no waits of their own.

**The rule.** A wait for work that grows with the state, the nodes or the pins counts from that work's last new progress. Retries and the patrol are none. A wait that stays constant is for one round trip, or for someone who may never come.

## How long the work takes

These are projected from the two designs, and not measured.

| Work | 2,048 nodes of 40 GB, store of 40 GB/s | 8,192 nodes of 20 GB, store of 300 GB/s |
|---|---|---|
| A save | 8 to 45 s | 2 to 30 s |
| A drain, a cold restore or a read-back; packed, and if nothing packs | 17 to 33 min | 8 to 9 min |
| The same beside another | twice that | twice that |
| A last drain with one pin and one month | 51 to 100 min | 23 to 27 min |
| One bundle, on one of 64 slots | 32 to 64 s | 4 s |
| Gathering on keepers | 2 to 10 min | 2 to 10 min |
| A look at one checkpoint's files, at 10 ms each and 32 at once | 0.6 s | 2.6 s |
| Reading the manifests of 1,000 pins, at 100 ms an operation | 200 s | 200 s |
| A launch and the model's set-up | 5 min, and up to 17 | the same |
| An election; finding a new leader | 2 s; 8 s | 2 s; 16 s |

## The mechanism

| Who waits | What it goes by | What counts |
|---|---|---|
| The leader | `term.Motion`, a count that only rises | Bytes of saves, restores, reading ahead, drains, checks and rewrites, also within a chunk |
| `kedge run`, guards and agents without a launcher | `facts.Headway`, from the status | Those counts, the pins that a last drain has found, and the manifests that a starting leader has read |
| A rank | The beat on its status page | A long save, or the drain that a call waits for |
| A series of calls to the store | `store.WhileMoving` | Each answer |

## Waits that count from the last progress

A star marks one that did not before this entry.

| Wait | Length | It waits for |
|---|---|---|
| `--node-wait`, in a last drain, a clean, a rollback or a job's last save | 10 min | Drains, and the look at each pin* |
| `--node-wait`, at a start* | 10 min | The leader, which first reads every kept manifest |
| `--node-wait`, in a lobby | 10 min | The holder's stop or last drain, and agents that join |
| `--stop-wait` | 10 min | The job's last call. Its wait for room or for the store does not count. |
| `StillLimit` | 1 min | The drain of a job that has lost its launcher, the read-back at a diskless end, copies for `--same-nodes`, and keepers that are on their way |
| `SettleWait`, after the deadline | 5 s | A drain that is late |
| `MinSilence` | 10 min, or by the job's steps | A call. A restore does not count, nor the reading ahead that it waits for*. |
| `MinStall` | 1 h | A save, before `--notify` is run. A restore or a last drain that moves does not count*. |
| `JoinWait` | 30 s | The next agent |
| `--attempt-deadline` | 2 min, or three saves | A save, a call that waits for room, a hand-over's last save, a read-back, a mending, the ranks of a restore that have not connected |
| `--restore-wait` | 30 s | A copy that is being read or searched for |
| `TaskStall` | 30 s, and as long again as the task has run | One bundle's drain, fetch or check, also within a chunk* |
| `StoreWork`, in the leader's jobs* and at a claim | 2 min | A manifest, the log, a look at thousands of files |
| `StoreRead` in an usher, `sweepPatience`, `recallPatience`, `firstSilence` | 10 to 100 s | One file, directory or request |
| `listingTimeout`* | 10 min | The look at every kept file, for a status with no leader |
| `stallTimeout`, `writePatience`, `pushPatience`, `servePatience`, `DiskPatience` | 3 to 15 s | The next byte from a peer or a disk |
| `fetchPatience`; a set-up's vote | 15 s; 10 s to 2 min | The next byte of a memo; the next vote |
| `KEDGE_REQUIRED_TIMEOUT` | 10 min | Room, from a drain or from a slow save* |
| `SAVE_TIMEOUT_S`* | 1 h | A save of an SCR or VeloC program |
| `ROLLBACK_WAIT_MS`* | 10 min | Its rollback, without MPI |
| `COPY_PATIENCE`; `unpackWait` | 10 min; 30 s | Another rank's copy of an output; an old set that is being unpacked |
| `checkWait`; `auditSlack`, `hangSlack` | 10 min and a second a MiB; twice the run before, and 3 to 10 min | A user's `--check`; a rehearsal's runs. These grow with the work instead. |

## Waits that stay constant

| Wait | Length | It waits for | At either size |
|---|---|---|---|
| `Patience`, `Election`, `Reconnect`, `Lease`, `Stranded`, `Stray`, `NameWait`, the waits in `triage`, `offerLasts`, `KeepersGrace`, `clusterWait`, `patienceBase` | 1 to 100 s; most grow with the nodes | A heartbeat, an election or a new leader | One round trip on a busy leader |
| `AskTimeout`, `PeekTimeout`, `lookTimeout`, `pingTimeout`, `LookTimeout`, `glanceTimeout`, `noticeTimeout`, `markWithin`, `PostTimeout`, `storeSilence`, `storeCallTimeout` | 1 to 10 s | One status, or one small file | It is asked again, or done without |
| `StoreRead` and `StoreWork` in `kedge run`; `originalWithin`, `tidyWithin`, `PlaceLimit`, `turnWait`; `longestWait` for S3's retries | 4 s to 10 min | The log, a notice or a leg's record | A few operations |
| `Sweep` | 1 min | Deleting | The next goes on where it stopped |
| `beeGFSSettle`, `MostSettle` | 35 to 45 s | Other clients' caches | Under `StillLimit`; see below |
| `--node-wait` and `--restore-wait` for a node, `AliveWaits`, a donor's `lastHope`, `soundedWait`, `repairWait`, `LookoutWait`, `briefingWait`, `SilentRevival` | 15 s to 10 min | A node or a store that may never return | Nothing moves |
| `--node-wait` for an earlier run, a turn, Slurm or a file system; `unfinishedOutputsWait` | 10 min; 10 s | Another party, or renames of the named outputs | They do not grow with the state |
| `LauncherLost`, `supervisedFor`, `GuardSilence`, `OustWait`, `launcherGone` | 3 to 30 s | A beat of `kedge run` | Its loop waits for nothing long |
| `CommandTimeout`, `ProbeTimeout`, `StuckAfter` | 5 s to 2 min | One command of Slurm's | It is tried again |
| `BlameWait`, `ExamWait`, `WakeWait`, `ShrinkWait`, `MinOrphaned`, `MaxSuspended`, `IgnoredFor`, `Handover`, `returnGrace`, `deathNotice` | 0.5 to 12 s | News of a failure or a stop | A report or two |
| `TermGrace`, `AgentGrace`, `NotifyGrace`, `NotifyTimeout`, `closeWait`, `noteWait`, `partWait`, `leavingWait`, `flushPatience`, `closePatience`; VeloC's `PATIENCE_S` at an exit with no finalize | 1 s to 5 min | A process that is ending | The result does not depend on them |
| `handshakeTimeout`, `helloTimeout`, `idleAfter`, `locateTimeout`, `lookupTimeout`, `mappingTimeout`, S3's dial and handshake; `SOCKET_PATIENCE`, `SILENT_SECONDS` | 2 s to 1 min | A connection | The agent beats every second |
| `KEDGE_MAX_STALL`, `LONGEST_LOAN`, the graces in `runs/waits.go`, the hedges' graces, the 5 s before a probe and 2 s in a recall | up to 10 s | Nothing that must end | A skip, a second copy or a computed set-up follows |
| `CACHE_PATIENCE`, `GUARD_PATIENCE`, `VOUCH_PATIENCE`, `renameWait`, a watcher's `patience` and `maxStall` | 2 s to 30 min | A file system's caches, or another rank's turn at an output | One file |
| `stakeWait` | 10 min | Another process's sum of its part, which is in memory by then | Seconds |
| `--timeout` of a command that moves no data | 1 or 5 min | An answer | With no agents, `kedge list` reads each manifest, so 1,500 pins at 100 ms need the flag |
| `slowStartMs`, `stuckDrainMs`, `hopelessMs` | 15 min, 2 min, 1 h | A start, a byte or a save, before the status warns | The campaigns require that a sound job's status is never critical |

## The leads about limits

| Lead | Verdict |
|---|---|
| A verify of a checkpoint that retention deletes, or of a pin under a lagging drain, never ends or says nothing | Fixed by [the checks' share](checks-share-the-store.md). In the campaigns a verify of one checkpoint took 1 to 3 hours, and one of all named what it had not read. |
| A verify holds up the last drain | Fixed by the same. The campaigns end many allocations during one. |
| A rewrite and BeeGFS's settling are no headway | A rewrite is. The settling is not, but its 45 s are under the minute, which leaves 15 s for the manifest and the log. Not tried on BeeGFS. |
| Reads of 48 kB/s are ended as stalled | [True, and fixed.](bugs/slow-read-taken-for-stall.md) |
| The deadline ignores a state that has grown | [True, and fixed.](the-lead-before-a-deadline.md#a-state-that-has-grown) One that has become sparse now drains faster than before, and not slower. |
| A halt or a relaunch loses work while a pin fills the nodes | No longer, by reading: its call is required, and such a call waits. The campaigns require that none is skipped, also on tight disks. |
| The log keeps four files for each epoch | True, up to 1,024 epochs. A campaign of 76 days has 150 to 460 of them. The files are under a thousandth of one checkpoint, and a claim must stay to fence an old leader, so nothing was changed. |
| After 1,024 other events the leader forgets the times of the last save and drain | True. `kedge run` keeps both figures itself, so the deadline holds. The leader falls back on `--attempt-deadline`, and keepers do not count until the next save. It takes a call every second or two, so nothing was changed. |
| The leader's step grows with the pins; a restore of a million tiles | These are not waits, and have entries of their own. |
