# A job that a script submitted could not start its steps

Script: `submitted-job-inherits-hosts.sh`. A model that tested Kedge under Slurm saw it once, and the script repeats it.

**How it showed.** A script under `kedge run` submitted a smaller job, whose srun failed.

**Cause.** `sbatch` passes on the whole environment. That had the `SLURM_HOSTFILE`, the `SLURM_DISTRIBUTION` and the `PATH` with which Kedge places the script's own sruns.

**Fix.** That `PATH` has an `sbatch` too, which takes them out again unless the script has changed them.

**Test.** The script.

**Cost.** None.

**Not covered.** A script that names `sbatch` by its path.
