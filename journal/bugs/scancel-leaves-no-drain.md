# `scancel` left no drain

Script: `test/privileged/launch/scancel-leaves-no-drain.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `scancel`, Slurm allows 60 s and the drain needs 8. Nothing is drained, so other nodes have step 1 in place of 3.

**Cause,** by the finder's reading. The agents end at Slurm's SIGTERM; internal/launch/runner.go:28.

**Fix.** In Slurm, the agents of `kedge run` outlive `SIGTERM` whether or not they have disks. See [One way out](../one-way-out.md).

**Cost.** A cancelled job keeps its nodes until it has drained, or Slurm kills it.
