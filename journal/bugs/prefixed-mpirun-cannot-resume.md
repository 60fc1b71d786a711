# prefixed-mpirun-cannot-resume

Script: `test/privileged/launch/prefixed-mpirun-cannot-resume.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `kedge run -- env X=1 mpirun -n 2 ./model` works, and stops with 75. The same command then starts two mpiruns, and gives up with 70.

**Cause,** by the finder's reading. `choose` in supervisor/layout.go takes the count from the checkpoint.

**Fix.** None has been tried yet, and the script is expected to fail.
