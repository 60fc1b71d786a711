# A numbered output that is written in batches passes for a finished month

Script: `test/e2e/watch/batched-probe-called-finished.sh`. A model found it, as a tester.

This is what remains of [another bug](batched-output-called-finished.md). The files are `probe.1.txt` and `probe.2.txt`, so their names make them a series. A resume loses the rows that the program held for the first, with status 0. Release 0.6.0 was right, since it took no file for finished.

**Why it stayed open.** Until the next batch, the two files are exactly those of a model with a file for each month. It takes a set between the second file's first row and the first file's next batch, and a resume from that set. To fail when a finished file grows would also stop a right program with rare rows. A sound rule needs the user to say which patterns are series.

**An attempt that was not kept at first.** A flag, `--output-series`, gave that word, and without it a set waited for a later record as in 0.6.0. The script then passed. But a model with a file for each month again saved nothing after its first month unless its user knew of the flag, and such models are far more common than numbered probes that are written in batches. A refusal at the launch of every numbered pattern that says neither way was not tried.

**What was done next.** The status was no longer 0. A checkpoint lists the files that it took for finished. If the held rows came before the failure, the restore keeps them. If a resumed program adds to such a file, the job ends with 70 and names both ways on. `test/e2e/watch/finished-probe-grows.sh` has both.

**The limit.** The script's first 17 steps leave byte for byte the files of a monthly model. A rule that saves that model saves this one, and the rows are then only in a dead process. See [observing instead of guessing](../observing-users-files.md).

**The fix.** Since nothing can tell the two, the flag is back, as `--output-series PATTERN`. Without it, a set waits for a later record as in 0.6.0, and the script passes unchanged. The objection to the first attempt was that a monthly job would not know of the flag. Now the first set that only the flag could save is named in the log, with the exact words to add, and three such sets end the job with 70 and the same words. The flag names one pattern, so a job can have both months and probes. The scripts of monthly models give it, and keep their triggers and verdicts. A false declaration still ends with 70.

| Other way | Why not |
|---|---|
| Refuse every wildcard at the launch until it says which it is | It comes earlier, but stops jobs with a file for each rank or gauge, which need no answer and ran with 0.6.0. |
| Save the set, pin the last sure one, and go back to that if the file grows | A monthly job would hold that pin for ever. |
