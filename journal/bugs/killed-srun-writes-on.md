# The tasks of a killed srun appended to the next launch's output

Script: `killed-srun-writes-on.sh`. A model that reviewed the launcher's fixes found it.

**How it showed.** srun and its helper process were killed, and Slurm was slow to cancel the step. An old rank wrote a step after the next launch's restore, and the job ended with status 0.

**Cause.** Outputs were renewed only after a lost node, or a launch that Kedge had to kill. A launcher that had exited counted as proof that its ranks had too.

**Fix.** They are also renewed if any rank is still connected when the failure is judged. That holds for every launcher, and needs no answer from Slurm.

**Tests.** The script, and `TestOutputsAreRenewedIfRanksOutliveTheirLauncher`.

**Cost.** Such a restore copies each output once.
