# A second VELOC_Init failed under `kedge run`

Script: `veloc-second-init.sh`. A model that followed up the other testers' leads found it.

**How it showed.** A program's second phase had no checkpoints, and the job exited with 0.

**Cause.** Both phases used `KEDGE_RUN` as their run's ID.

**Fix.** Every run after a process's first adds a count to the ID, as the run after a rollback already did.

**Tests.** The script.

**Cost.** None.
