# A watched program that empties its output in the middle of a launch loses saved rows, and ends with 0

Script: `test/privileged/watch/watch-second-segment-empties-output.sh`.

**Found by** a model, as a tester.

**Class:** LOSS. The trigger is plain use: a script that runs its model in segments. The same script would lose those rows without Kedge.

**Promise:** docs/reference/watch.md says that a program that empties an output is ended with status 70, and loses no row.

**How it shows:** A script runs two segments in one launch, and the model empties its log at each start. Step 3 is saved in the first. The job ends with 0 and says nothing, and no file has the rows 1 to 4.

**Cause:** `markOutputs` in internal/launch/watched/marks.go checks the earlier bytes only if `old.Bytes <= bytes`. So a file that has become shorter under the same inode is accepted, although one that has been emptied and has grown longer is refused. A spare exists only from a restore until the first new record.

**Release 0.5.0:** It has this bug too, but its manual did not make that promise.

**Fix.** A file that was made before its last mark, and no longer begins with it, ends the job whatever its length. The time of birth keeps a rotated log that gets the old inode's number from passing for it.

**Test.** The script, which failed before the fix.

**Cost.** A script that copies a log and then empties it is ended too, and must move it instead.

**Elsewhere.** The rows are still gone, as they would be without Kedge, and the manual now promises them only at a resume. To keep them would take a lasting second copy of every watched output. On a file system with no times of birth, only a file that has grown past its mark again is noticed.

**Since then,** every saved row has [a spare](../watched-outputs-by-rule.md#always-keep-a-spare), so the next launch puts these rows back.
