# A set was saved with one rank's file of two

Script: `test/privileged/watch/watch-more-ranks-than-known.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A script's own `mpirun -n 2` with no `--ranks`: a set with rank 0's file alone becomes durable, and the job can never resume. Through `kedge launch` this is refused.

**Cause,** by the finder's reading. `{rank}` is counted against the launcher's default of one a node (watched/rule.go:77).

**Fix.** Until a job knows a whole set, a pattern with `{rank}` needs as many ranks as `mpirun` has told the program's processes that there are. A program in which only some ranks write must use `*`.
