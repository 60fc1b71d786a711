# A script's srun with a plain distribution did not start

Script: `script-srun-block-fails.sh`. A model that tested the fixes to `kedge run` found it. It is older than those fixes.

**How it showed.** With `--spares`, a script's `srun --distribution=block` with no `-n` failed with "Too few NodeNames in Slurm Hostfile", and the job ended with 70.

**Cause.** srun follows `SLURM_HOSTFILE` whatever the distribution. But with any other than `arbitrary` it keeps the job's number of tasks, which counts the spares'.

**Fix.** An srun that follows Kedge's list is given the distribution `arbitrary`.

**Test.** The script.

**Cost.** None, since srun placed such ranks by the list before too.
