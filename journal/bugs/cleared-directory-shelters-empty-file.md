# The second launch that clears an output's directory destroys the saved rows, if the model opens its file at the start

Script: `test/privileged/outputs/cleared-directory-shelters-empty-file.sh`.

**Found by** a model that tested a fix.

**Class:** LOSS. The trigger is plain, though the manual advises against it. The job's script makes the output's directory anew, and the model opens its file of `--output` before its load. `kedge run` makes the second launch by itself.

**Promise:** 15. A program that deletes the file as it starts loses no saved row.

**How it shows:** After two launches, no file has the saved rows. The job fails with "does not begin with the 4 bytes that it had at the checkpoint", even once the script is mended.

**Cause:** After the first launch, the shelter puts the rows back as the spare. But that launch has left an empty file, which is set aside. `kdg_shelter` in client/c/outputs/aside.c links only what is aside, if there is such a file. So the second launch deletes the spare's only name.

**Regression:** No. It is a gap in the shelter of 7fdde9d8, and release 0.5.0 loses the rows too.

**Fix.** The shelter takes the spare if one has been left, unless a run that did not close has the output.

**Test.** The script, which failed before the fix.

**Cost.** None.
