# A rank took another job's agent

Script: `test/privileged/access/rank-joins-other-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, without `kedge run`.

**How it showed.** Two jobs on a node name their stores in `KEDGE_CONFIG` files. Job b's program starts before its agent, takes job a's agent, restores a's state, ends a's run, and pushes a's durable checkpoints out. The manual tells of the fall-back to the only agent, but not that the library ignores the file's `store`.

**Cause.** client/c/session/address.c:126-127 takes the only agent at once if `KEDGE_STORE` is unset.

**Fix.** A rank that names no store tells the agent its `KEDGE_CONFIG`, and is refused unless the agent read the same file. To read `store` in the library would have needed a second parser of that file, with its sections, quotes and variables.

A rank with no store, socket or config file still takes the only agent, as the manual shows, so two such jobs on one node can still meet.

**Test.** The script, which failed before the fix.

**Cost.** None.
