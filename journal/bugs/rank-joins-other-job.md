# rank-joins-other-job

Script: `test/privileged/access/rank-joins-other-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, without `kedge run`.

**How it showed.** Two jobs on a node name their stores in `KEDGE_CONFIG` files. Job b's program starts before its agent, takes job a's agent, restores a's state, ends a's run, and pushes a's durable checkpoints out. The manual tells of the fall-back to the only agent, but not that the library ignores the file's `store`.

**Cause,** by the finder's reading. client/c/session/address.c:126-127 takes the only agent at once if `KEDGE_STORE` is unset.

**Fix.** None has been tried yet, and the script is expected to fail.
