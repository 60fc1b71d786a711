# A script's plain srun waited for ever after a crash

Script: `plain-srun-outlives-crash.sh`. A model that tested [`kedge launch`](../kedge-launch.md) found it. It came with that command, and was never released.

**How it showed.** A watched script with shared files and no spares is not refused. One of its ranks crashed, and the other was still waiting 90 s later. The rule for silence applies only after two saves, so nothing would have ended it.

**Cause.** The script no longer got `SLURM_KILL_BAD_EXIT`. Only srun sees the crash of a rank that has not opened Kedge.

**Fix.** It gets that variable again. Refusing every plain srun would not do, since a watched job is refused only at its first set.

**Cost.** A job that the script submits inherits the variable. `SLURM_OVERLAP` was not brought back for that reason: a submitted farm of small sruns would all run at once.
So a plain srun beside another that holds the cores waits, as it does without Kedge. The changelog says so.
