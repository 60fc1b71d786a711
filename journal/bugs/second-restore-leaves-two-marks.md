# After a second restore in one run, an output that changes hands loses saved rows

**Found by** a model that tested a fix, with random layouts, kills and restores.

**Class.** LOSS. The trigger is unusual, but needs no fault: a run restores again, and another rank then goes on with an output that the abandoned work had finished.

**Promise.** Promise 15: after a restore, an output has exactly the checkpoint's rows. outputs.md lets another rank name a finished output after a restore.

**How it shows.** Rank 0 adds a row and drops the output. Before any save, the model loads its checkpoint again. Rank 1 then adds the rows of steps 2 and 3, and each is saved. The next run's restore of step 3 cuts the file to steps 1 and 2, and the job ends with 0.

**Cause** (reasoned). The second restore leaves the file in rank 0's survey, since `kdg_trust_outputs` in client/c/outputs/resume.c clears only the marks that have been reported. At the next save, `mark_withdrawn` in survey.c gives rank 0 a new mark of what rank 1 has written. That file has no stamp of being shared, so both ranks hold the mark as `HELD_ALONE`. Rank 1 therefore lists no taking when it goes on, and the next restore takes rank 0's stale mark for the latest.

**Release 0.5.0** fails in another way: it loses the row of step 1 in the first run. This is a gap in ef0e6a7f, which took away the refusal of such a rank.

**Fix.** A restore notes each file that the rank had left as abandoned, and no later call takes its mark again.

**Cost.** None.

**Test.** `second-restore-leaves-two-marks.sh`, which failed before the fix.
