# The step of a script's killed srun is never cancelled

Script: `test/privileged/slurm/killed-script-srun-keeps-old-step.sh`, which is expected to fail. A model found it.

**How it shows.** If the srun of a script's `kedge launch` is killed, its step is never cancelled. Hung ranks on the other nodes keep their memory beside the next launch.

**Cause.** Steps are cancelled only for a killed group leader and for processes that Kedge itself kills. Nothing hears of an srun that died inside the script.

**Fix.** None has been tried yet. This one is proposed. After a failed launch, cancel each step that it began and whose srun on this host is gone.
