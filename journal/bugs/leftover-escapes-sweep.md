# A model under `env -i timeout` outlived its launch

Script: `test/privileged/launch/leftover-escapes-sweep.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A model under `env -i timeout 1h` outlives its script, and writes beside the next launch. Status 0, with a row twice.

**Cause,** by the finder's reading. internal/launch/process/job.go:165: leftovers are found by group and by a variable.

**Fix.** A launch's processes also get a value of `RLIMIT_LOCKS` that names it. Linux does not enforce that limit, and it survives a new group, a new session and an empty environment.

Three other marks were weighed and not built. A subreaper has the costs in [leftovers.md](../leftovers.md). A session of its own is left by `setsid`. An inherited descriptor would take a number that a script may use.

**Cost.** Two system calls for each process that is started. The limit is set just after the start, so a process that orphans itself and clears its environment in that moment is still missed. So is one under a hard limit that a site has lowered.

**Elsewhere.** Ranks behind `--shell` have a subreaper, and Slurm tracks its own tasks.
