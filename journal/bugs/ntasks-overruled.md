# `kedge run` started more ranks than Slurm would

Script: `test/privileged/launch/ntasks-overruled.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With `--ntasks=5 --ntasks-per-node=2` and no spares, srun starts 5 tasks. Under `kedge run` it starts 6, and ends with 0.

**Cause,** by the finder's reading. slurm/srun.go:134.

**Fix.** An srun with no `-n` never gets more ranks than the job's `--ntasks`.

**Cost.** A job that 0.5.0 began with too many ranks is refused for its count, unless its arrays are described. `srun -n` gives it the old one.

**Elsewhere.** PBS had [the same mistake](pbs-miscounts-ranks.md).
