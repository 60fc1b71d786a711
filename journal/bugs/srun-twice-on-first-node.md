# srun-twice-on-first-node

Script: `test/privileged/launch/srun-twice-on-first-node.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With a spare, `kedge launch -- srun -n $SLURM_NNODES --ntasks-per-node=1` runs on n0, n0 and n1, with status 0.

**Cause,** by the finder's reading. internal/launch/slurm/script.go:19-44: the count has the spare, and "arbitrary" overrides the limit for a node.

**Fix.** None has been tried yet, and the script is expected to fail.
