# ntasks-overruled

Script: `test/privileged/launch/ntasks-overruled.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With `--ntasks=5 --ntasks-per-node=2` and no spares, srun starts 5 tasks. Under `kedge run` it starts 6, and ends with 0.

**Cause,** by the finder's reading. slurm/srun.go:134.

**Fix.** None has been tried yet, and the script is expected to fail.
