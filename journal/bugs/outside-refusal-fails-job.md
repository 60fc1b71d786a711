# A job got 70 because its agent had refused some other program

Script: `test/privileged/launch/outside-refusal-fails-job.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is an ordinary mistake: the owner starts another program on one of the job's nodes.

**Promise:** R1: `kedge run` exits with 0 if the job finished.

**How it shows:** The agent rightly refuses the other program, which has another number of ranks. The job goes on, closes, and its last checkpoint is durable. `kedge run` gives up with 70, since "its ranks were refused".

**Cause:** `noteRefusal` (node/runs/endings.go) remembers every refused process. `evidence.ofThisLaunch` takes any run ID without the launcher's prefix for this launch's.

**Regression:** Yes, from 400fcfb5. Release 0.5.0 exits with 0.

**Suggested fix:** Do not remember a refusal while another run has connected ranks on the node, or forget it when a run that was opened before it takes a later checkpoint.

**Fix.** A refusal counts only if the process has `KEDGE_LAUNCH`, as all that a `kedge run` starts do.

**Test.** The script, which failed before the fix.

**Cost.** One read in `/proc` for each rank that opens. A refused rank whose environment the agent cannot see does not count.
