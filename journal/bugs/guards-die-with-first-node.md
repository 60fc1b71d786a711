# guards-die-with-first-node

Script: `test/privileged/launch/guards-die-with-first-node.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The first node dies with both guards. The job stays RUNNING with no script.

**Cause,** by the finder's reading. slurm/guard.go:33.

**Fix.** None has been tried yet, and the script is expected to fail.
