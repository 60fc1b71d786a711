# The first node's death during a store outage loses all of a diskless job's undrained checkpoints

Script: `test/privileged/launch/guards-give-up-in-outage.sh`.

**Found by** a model that tested the system.

**Class:** LOSS. The trigger is two ordinary faults that overlap: the first node dies at any time in an outage of the store.

**Promise:** Promise 1 says that a saved checkpoint survives the loss of any one domain. docs/run.md says that after the first node's death, Kedge drains what the others hold.

**How it shows:** A diskless Slurm job on three racks has saved step 3. The store is away for 45 s, and the first node dies. The guards requeue the job with twelve hours left, which ends the two agents that have all of step 3. The store has only step 1.

**Cause:** A guard's new client cannot find the leader without the store, and `DrainOrphaned` in internal/launch/idle.go gives up at the first status that it misses. one-guard-cuts-drain-short comes from the same line, but a few more tries would not mend this case, in which every guard is without a leader.

**Release 0.5.0** fails the script too.

**Fix.** The time in which a guard has no leader and cannot read the store does not count against the drain. Nor does that in which the store fails while only memory has a checkpoint; that case was not run.

**Test.** The script, which was expected to fail before the fix.

**Cost.** The job keeps its allocation for as long as the outage lasts, up to two minutes before its time limit.
