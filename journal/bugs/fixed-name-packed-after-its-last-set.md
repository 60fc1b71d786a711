# A month under a fixed name is packed after its last set

Script: `test/e2e/watch/fixed-name-packed-after-its-last-set.sh`. A model found it, while it fixed [the case of numbered names](month-packed-after-its-last-set.md). It shows in the same way.

**Why it stayed open.** If the file is put back for a program that does not move it again, the next month is added to it, and its rows come twice.

**The design that was planned.** Keep the spare, and note in the record that the file left after the set with no later record. Refuse to restore such a set until a flag says whether the program moves the file again when it resumes.

**The fix.** No flag was needed. The file is put back on trial (`watched/ended.go`), which also replaces the rule for numbered names. `test/e2e/watch/month-on-trial.sh` has the program that does not move it again, and `test/e2e/watch/many-months-on-trial.sh` has five such outputs. See [observing instead of guessing](../observing-users-files.md).
