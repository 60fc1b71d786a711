# On a noexec file system, Slurm's tasks ran with no guard

Script: rehearse-noexec. A model that tested Kedge's assumptions about its surroundings found it.

**How it showed.** A rehearsed task wrote over a real result, and the verdict was EXACT.

**Cause.** Tasks are confined by a script named `srun` in the rehearsal's directory. A search of `PATH` passes over a file that cannot be executed.

**Fix.** The rehearsal checks that it can be executed before it starts the job. There it has since become [a link to `kedge`](stand-in-real-path.md), which works.

**Test.** The script, which fails on 0.3.0. **Cost.** None.
