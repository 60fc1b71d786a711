# The step of a script's killed srun is never cancelled

Script: `test/privileged/slurm/killed-script-srun-keeps-old-step.sh`. A model found it.

**How it showed.** If the srun of a script's `kedge launch` is killed, its step is never cancelled. Hung ranks on the other nodes keep their memory beside the next launch.

**Cause.** Steps are cancelled only for a killed group leader and for processes that Kedge itself kills. Nothing hears of an srun that died inside the script.

**Fix.** After a script's launch has failed, Kedge also cancels each step that began during it, and whose srun on this host has gone. Its own steps are left alone, and so are older ones, whose srun may live outside a container.

**Cost.** One more question to Slurm after such a failure, if Kedge had no process of its own to kill.
