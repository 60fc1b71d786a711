# A restore that fails in kedge_saved_size still finishes the job

A model found it. The class is WRONG, and the trigger is unusual. 0.5.0 had it too: it is a case of failed-restore-exits-0 that 7ec89426 misses.

run.md says that a program which exits with 0 has still failed if its restore did (R1). A model whose state varies in size begins its restore with `kedge_saved_size`. If that fails, and the model closes Kedge and stops with 0, `kedge run` says "the job finished" at step 3 of 9 and exits with 0, though the last run had crashed.

The agent hears only of a failed probe or `kedge_restore` (`unrestored` in internal/node/runs/round.go), and `doubtFinish` in internal/launch/supervisor/outcome.go takes any run that opened and closed for the end of an unfinished job. Its own message asks for "restoring and closing". A run that was offered a checkpoint, and neither restored nor saved one, shows no more than no run at all.

**Fix.** A launch finishes an unfinished job only if it has restored or taken a checkpoint. That also covers a model that stops between `kedge_open` and its restore.

**Test.** `test/privileged/launch/failed-saved-size-exits-0.sh`.

**Cost.** A model that only probes, and finds that an interrupted job had saved its last step, must restore before it closes.
