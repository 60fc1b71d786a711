# Some processes never got Kedge's settings

Scripts: `export-none.sh`, `config-misses-agents.sh` and
`staging-fills-up.sh`. A model that tested Kedge's assumptions about Slurm found the first, and one that
stressed the whole system found the others.

**How it showed.** Under `sbatch --export=NONE`, a watched program did not learn of its restored set. It began at step 0, and its
sets pushed out the real ones. Agents that `--shell ssh` started never saw `--config`, so they deleted checkpoints that the file
told them to keep. They never saw `KEDGE_STAGING` either, so staged files piled up until no checkpoint fitted.

**Cause.** `kedge run` put its variables in the environment of the launcher or the remote shell, and trusted that to pass them on.
Only Open MPI was told to.

**Fix.** `internal/launch/settings.go` says once which variables are settings, and how each carrier passes them on. Open MPI gets
`-x`. An srun whose export list lacks `ALL` has the names added, whether the list comes from sbatch or from its own option, and
also inside a script. A remote shell exports them before it starts an agent, a watcher or a rank. There are two exceptions. The
store's secret stays off command lines. A host keeps its own value of a setting that describes the node, such as its rack or its
disk, since one host's rack must not become every host's.

**Tests.** The scripts, `TestSrunPassesOnTheSettingsWhateverItExports` and `TestAHostGetsTheSettingsButKeepsItsOwnPlace`.

**Cost.** A settings file must now be readable on every host. Where it is not, the agents say so at the start.

**Not covered.** An srun that a script names by its full path, and gives an `--export` of its own, is out of Kedge's reach.
