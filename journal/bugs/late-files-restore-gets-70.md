# A job of `kedge files` got 70 if one rank's first restore came late

Script: `test/privileged/store/late-files-restore-gets-70.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG, and a regression. The trigger is plain use: each rank runs its own script, and the job has no checkpoint yet.

**Promise.** `kedge run` exits with 0 if the job finished, and with 70 if it failed.

**How it shows.** Rank 0 has begun its first save when rank 1 runs `kedge files restore`. That rightly succeeds with no checkpoint. Every command exits with 0, and the save is durable. Yet `kedge run` gives up, since "its restore failed: run ... was replaced by a newer run". With four ranks and a short round it also came with no delay at all.

**Cause.** `Process.overtaken` in internal/ops/archive/rank.go takes this refusal for a success, on purpose. But the node has noted the rank as unrestored, in internal/node/runs, and lists that among its `Endings`. `doubtFinish` now fails the job for any such entry.

**Release 0.5.0.** It does not have the bug.

**Suggested fix.** Do not count a restore that was refused as replaced while the job had no checkpoint, or drop the failure when the same launch's next command opens on that node.

**Fix.** A command's restore that is refused as replaced, while the job has no checkpoint, is no failure to the agent either. The first save needs that rank, so the job can have none until its run has ended.

**Test.** The script, which failed before the fix.

**Cost.** None.
