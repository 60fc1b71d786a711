# A command for each node ran twice on the first

Script: `test/privileged/launch/srun-twice-on-first-node.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With a spare, `kedge launch -- srun -n $SLURM_NNODES --ntasks-per-node=1` runs on n0, n0 and n1, with status 0.

**Cause,** by the finder's reading. internal/launch/slurm/script.go:19-44: the count has the spare, and "arbitrary" overrides the limit for a node.

**Fix.** An srun whose `-n` does not fit its own `--ntasks-per-node` on the working nodes is refused, with the number that would. To change `SLURM_NNODES` for the script was the other way. It would also reach the script's plain sruns and the jobs that it submits.

**Cost.** Such a script must be edited.

**Elsewhere.** The srun that is `kedge run`'s own command goes through the same check.
