# A VeloC job with two names resumed with its output cut too far

Script: `test/privileged/veloc/veloc-two-names-drop-rows.sh`.

A model found it. The class is WRONG, and the trigger is an ordinary fault. Kedge promises that after a restore an output has exactly the checkpoint's rows.

A program saves "ocean" and "ice" every fifth step, and is killed once, after step 17. It resumes at step 15 and ends with 0, but its output has only rows 1 to 5 and 16 to 20. The others are in a cut, of which nothing is said.

The cause is that `fetch_others` (client/veloc/saved.c:151) takes the output's mark for a region of another name. It protects a copy under the output's name, so every later checkpoint carries the first one's mark. The script needs veloc-diarist.c.

A fix must mind that `fetch_others` makes a full `kedge_restore` in the middle of the run. Once the output stays protected, that would cut it back at each change of name, as in scr-finalize-drops-rows.

**Fix.** Only VeloC's own entries are carried from one name to the next, and they are [reread](scr-finalize-drops-rows.md). With the first change alone, each change of name cut the output, as the finder had foreseen.
