# A finished output gets the rows of lost work twice, when a job of one rank resumes from an earlier checkpoint

Script: `test/privileged/outputs/finished-output-doubles-after-lost-save.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is an ordinary fault: the nodes are lost, and the job resumes from its last durable checkpoint.

**Promise:** Promise 15 says that after a restore an output has exactly the rows that it had at the checkpoint.

**How it shows:** At each odd step a model of one rank names its output, adds a record of 20 KB, and drops it. It saves at every step. Only step 1 is durable when the nodes are lost after step 3. The resumed job ends with 0, and the output has the records 1 3 3 5.

**Cause:** `finish_output` in client/c/outputs/output.c notes a mark with no chain. With one rank and no live output, `kdg_mark_outputs` does not wait for the survey, so checkpoint 1 saves that mark. The next call puts a mark with a chain in its place. The "again" line of step 3 is listed under the key of that second mark, since `kdg_key_of_mark` includes the chain. The restore of checkpoint 1 finds no line, does not cut, and takes the lost record for a change by the user. The output must have 16 KiB or more.

**Release 0.5.0:** It fails too, in another way: the output has only the records 3 and 5.

**Fix.** The key [leaves the running sum out](roll-forward-doubles-finished-output.md).

**Test.** The script, which failed before the fix.

**Cost.** None.

**Elsewhere.** The lines of `NAME.kedge-sums` need the sum in their key, and keep it.
