# A job of several ranks cannot drop an output that it has made read-only

Script: `test/privileged/outputs/read-only-output-cannot-be-dropped.sh`.

**Found by** a model, as a tester.

**Class:** CRASH. The trigger is plain use by a user other than root, in a program that protects its finished files.

**Promise:** The manual of 0.5.0 says that `drop` puts an output that has been closed in place, and that worked for such a file.

**How it shows:** Rank 0 of two writes the file of a month, gives it the mode 0444, closes it, and drops it. The drop fails with "cannot stamp the output: Permission denied", at every launch, and the job gives up with 70.

**Cause:** `finish_output` in client/c/outputs/output.c now calls `kdg_stamp_turn`, which sets an extended attribute. That needs the right to write to the file. The link that stands in for the attribute is used only after ENOTSUP.

**Release 0.5.0:** It does not have this bug.

**Fix.** If the mode bars a stamp of the run's file, Kedge gives its owner the right to write for that one call. That serves all three stamps. To use the link would have served only one, and left it beside the output for good.

**Cost.** A crash just then leaves the file writable.
