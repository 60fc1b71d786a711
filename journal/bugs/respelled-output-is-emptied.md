# A restore empties an output whose name is spelled in another way

Script: `test/privileged/outputs/respelled-output-is-emptied.sh`.

**Found by** a model that tested the system.

**Class.** WRONG. The trigger is plain use, with no fault.

**Promise.** Promise 15: after a restore, an output has exactly the rows that it had at the checkpoint, or the restore fails.

**How it shows.** A job that ran with `--output rows.txt` is run with `--output ./rows.txt`. The restore succeeds, and moves all saved rows to a cut. If the job has no more to do, it ends with 0 and an empty output. Otherwise it computes until its first save, which is refused, and the output is left with only the new rows. That error advises `KEDGE_REPLACE`, which would leave the history out for good. The restore also empties the output with `--output $PWD/rows.txt`. It does so too if a moved or copied job makes an absolute name for `kedge_output_path` from its directory, and resumes on more ranks.

**Cause.** An output's region is named by the text that was given. `kdg_fit_outputs` in client/c/outputs/resume.c takes a name that the checkpoint lacks for a new output, if `--output` gives it or the number of ranks has changed. It does not ask whether a saved output that nobody has named is the same file.

**Release 0.5.0** has it too.

**Fix.** Before an output that has a file begins empty, the restore compares it with the saved outputs that the rank has not named. If one has its name in the same directory, or in a moved job the same path below the rank's directory, the restore fails and gives the saved spelling. Another spelling of `kedge_output_path` already failed on the same number of ranks.

To take the mark over was not built, since another rank may still use the old spelling.

**Cost** (reasoned). A rank that comes back looks up one directory for each saved output that has its file's last name.

**Elsewhere.** A saved name that was a link with another last name is not seen to be that file.

**Test.** The script, which failed before the fix.
