# The guards requeued a diskless job while the holder of its last copy was paused

Script: `test/privileged/launch/guards-give-up-for-paused-holder.sh`.

**Found by** a model that tested a fix.

The class is LOSS. The trigger is two ordinary faults that overlap: the first node dies, and its partner pauses for longer than `--restore-wait`.

Promise 1 says that a saved checkpoint survives the loss of any one domain, and docs/run.md says that Kedge drains what the others hold. Only one domain has lost anything.

A diskless Slurm job on five racks has saved step 3. The first node loses power, and its partner is to pause for 30 s. Before it wakes, the guards requeue the job with twelve hours left, which ends the agents. The store has only step 1.

`DrainOrphaned` in internal/launch/idle.go takes the leader's `Unreachable` or `Lost` for hopeless, though a diskless node that is away is still in the job. `kedge run` waits in the same case, by `memoryMayReturn`.

It is a regression from a44adb13, since the script passes at that change's parent. Release 0.5.0 was not tried.

A small fix is to ask again while the status has a diskless node that is down and that `slurm.HostsLeft` still names. That time should not count against `StillLimit` either, up to `--node-wait`.

**Fix.** They go on asking while a diskless node is down that Slurm still lists. A drain that stands still for a minute ends that wait, so a longer pause still loses the checkpoint.

**Test.** The script, which failed before the fix.

**Cost.** Such a job is requeued up to a minute later.
