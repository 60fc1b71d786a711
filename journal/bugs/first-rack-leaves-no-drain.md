# The death of the first node's rack requeues a Slurm job with no drain, if that rack has most nodes

Script: `test/privileged/launch/first-rack-leaves-no-drain.sh`.

**Found by** a model that tested the system.

**Class:** LOSS. The trigger is ordinary: one rack dies.

**Promise:** Promise 1 says that a saved checkpoint survives the loss of any one domain. docs/run.md says that after the first node's death, Kedge drains what the others hold.

**How it shows:** A diskless job has two nodes in one rack and one in another, and has saved step 3. The larger rack dies with the first node. The guard on the third node requeues the job at once, which ends the last agent, and the store has only step 1. If only the first node dies, step 3 is drained. By reading, a job with disks loses the same work if it next gets other nodes.

**Cause:** `DrainOrphaned` in internal/launch/idle.go gives up as soon as the status has `TooFewNodes`. The last drain of `kedge run` calls `goOnWithSurvivors` in that case, but the guards do not.

**Release 0.5.0** fails the script too.

**Fix.** A guard has the survivors go on, as `kedge run` does, and then drains.

**Test.** The script, which was expected to fail before the fix.

**Cost.** The requeue waits for that drain.
