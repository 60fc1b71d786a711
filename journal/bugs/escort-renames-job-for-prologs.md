# A task prolog sees the program's name as SLURM_JOB_NAME

Script: `test/privileged/launch/escort-renames-job-for-prologs.sh`.

**Found by** a model that tested a fix.

The class is WRONG. The trigger is unusual, and needs no fault.

**The promise:** The escort is meant to change nothing for a task.

**How it shows:** A job named ocean has a `--task-prolog` that chooses its directory by `SLURM_JOB_NAME`. Under `kedge run` the results go to `results/model` and not `results/ocean`, with status 0. srun's `--prolog` and `--epilog` see the wrong name too.

**The cause:** `slurm.Escorted` adds `--job-name=PROGRAM`. The escort sets the variable back only after the prolog has run.

**It is a regression,** from 963ce348.

**A small fix:** Add no `--job-name`. Leaving it out only beside a prolog's option would miss a site's own `TaskProlog`.

**Fix.** An srun with a prolog or epilog of the user's gets no escort. Without `--job-name`, every step would be named `kedge`.

**Test.** The script, which was expected to fail before the fix.

**Cost.** Only the library's witness sees a signal to such a step.

**Not covered.** A site's own `TaskProlog` or `SrunProlog` has [its own fix](site-prolog-sees-step-name.md).
