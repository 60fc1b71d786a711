# A job that starts mpirun through `env` could not resume

Script: `test/privileged/launch/prefixed-mpirun-cannot-resume.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `kedge run -- env X=1 mpirun -n 2 ./model` works, and stops with 75. The same command then starts two mpiruns, and gives up with 70.

**Cause,** by the finder's reading. `choose` in supervisor/layout.go takes the count from the checkpoint.

**Fix.** If the number of ranks follows the checkpoints, a command that is started once for each rank is ended when it opens Kedge with more. The message names `--launcher`.

**Cost.** Such a command needs that flag, or `--ranks 1`, from its first run.
