# A script that retries its crashed model, and finishes, gets 70

A model found it. The class is WRONG, and the trigger is an ordinary fault. It is a regression from 7ec89426: 0.5.0 exits with 0. The journal shows that this was chosen, so it may be closed as intended, but it then needs a line in the changelog.

`kedge run` exits with 0 if the job finished (R1). A Slurm script with `set -e` runs `kedge launch -- srun ./model || kedge launch -- srun ./model --shorter-steps`. The first run crashes, and the second resumes, saves its last step and closes Kedge. `kedge run` exits with 70, "in one of its runs, rank 0 left without kedge_close", and advises `set -e`.

`doubtFinish` in internal/launch/supervisor/outcome.go holds every failure in `Endings` against the launch. In later-step-hides-crash, the later run only read. Here it has saved past the crashed one, which Kedge could tell apart.

**Kept as it is.** A script that retries, and a loop of fixed rounds that has lost one, look alike to Kedge: a crash, and then a run that saves further and closes. The second has not finished. A script can leave the retry to `kedge run`, and choose its settings by `KEDGE_LAUNCH`. The changelog says so.
