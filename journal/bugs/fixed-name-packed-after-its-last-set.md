# A month under a fixed name is packed after its last set

Script: `test/e2e/watch/fixed-name-packed-after-its-last-set.sh`. A model found it, while it fixed [the case of numbered names](month-packed-after-its-last-set.md). It shows in the same way.

**Why it is open.** If the file is put back for a program that does not move it again, the next month is added to it, and its rows come twice.

**The design to build.** Keep the spare, and note in the record that the file left after the set with no later record. Refuse to restore such a set until a flag says whether the program moves the file again when it resumes.

**An attempt that was not kept.** The commit "watched: put ended months on trial, and listen to the outputs' names" put the file back, and launched again without it if the program added a later record. The script passed, but a program that 0.6.0 ran rightly did not. See [the trial](../observing-users-files.md#a-file-that-ends-at-a-set-went-back-on-trial).

| Script in `test/e2e/watch` | What the trial did |
|---|---|
| `month-on-trial-has-no-rows.sh` | The next month had no record, so the trial never failed, and the old month was renamed as the new one, with status 0. |
| `month-on-trial.sh`, `many-months-on-trial.sh` | Both were right, for one more launch. |
