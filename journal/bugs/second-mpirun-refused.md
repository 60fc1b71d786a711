# Outside Slurm, a script's second `kedge launch` was refused

Script: `test/privileged/launch/second-mpirun-refused.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** The second mpirun's ranks were told that their run's ID had been used. Each launch had saved once, so the script was relaunched until the test's limit.

**Cause.** The script has one `KEDGE_RUN`, and all its steps inherited it. In Slurm each step has an ID of its own.

**Fix.** `kedge launch` adds a random word to an ID that `kedge run` has given. The launch's number stays in it, so a late run of an older launch is still told by its ID.

**Cost.** None.
