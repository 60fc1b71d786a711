# A thawed launch ended the run that had replaced it

Script: `test/privileged/copies/thawed-launch-ends-successor.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A node freezes between `kedge_open` and the restore, and the job is launched again elsewhere. When the node thaws, the old launch ends the live run ("replaced by a newer run"), and commits if it has all of its ranks. Under `kedge run` with a frozen host, the live run was ended too, but was relaunched and finished.

**Cause,** by the finder's reading. control/coordinator/runs/succession.go:85 orders runs by their first probe or checkpoint, and nothing ends a launch that has made neither.

**Fix.** Runs are ordered by their first `kedge_open`. Two launches of one `kedge run` are also ordered by the numbers in their IDs, whatever the clocks say, so no message to the leader is needed.

**Cost.** None.

**Elsewhere.** Without `kedge run`, an old launch that wakes when no other has ranks still begins, and restores the newest checkpoint. Kedge cannot tell it from a launch with a long set-up.
