# A rehearsal hung on a job that polls its status

Script: `test/privileged/rehearse/rehearse-hangs-on-status.sh`.

A model found it. The class is HANG, and the trigger is plain use. It is a regression from c73aa478: 0.5.0 says EXACT.

A rehearsal of a sound job must exit with 0, and with 70 only if the unbroken job fails. A model that polls `kedge_status` until its required checkpoint is saved stands for ever at "running the job with a node killed before checkpoint 5 is saved". One that stops when the status shows a skip, which snapshots.md names as a way to learn of one, gets 70 and "THE JOB FAILS: it fails before any node is killed".

The feigned call returns `KEDGE_OK` and is skipped. `kdg_end_feint` in client/c/session/rehearsal.c is to come "before anything that would tell the program of that", but `kedge_status` in client/c/session/status.c does not call it, so the cue is never written. To stop at the first status would hide the rows of a model that only prints it, so consider hiding the skip and stopping at a later one.

**Fix.** The first status after the unsaved call shows no skip, and the rank stops at the second.

**Test.** The script, which failed before the fix.

**Cost.** None.
