# watch-more-ranks-than-known

Script: `test/privileged/watch/watch-more-ranks-than-known.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A script's own `mpirun -n 2` with no `--ranks`: a set with rank 0's file alone becomes durable, and the job can never resume. Through `kedge launch` this is refused.

**Cause,** by the finder's reading. `{rank}` is counted against the launcher's default of one a node (watched/rule.go:77).

**Fix.** None has been tried yet, and the script is expected to fail.
