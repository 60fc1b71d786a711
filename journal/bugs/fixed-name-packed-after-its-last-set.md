# A month under a fixed name is packed after its last set

Script: `test/e2e/watch/fixed-name-packed-after-its-last-set.sh`. A model found it, while it fixed [the case of numbered names](month-packed-after-its-last-set.md). It shows in the same way.

**Why it is hard.** If the file is put back for a program that does not move it again, the next month is added to it, and its rows come twice.

**The design that was planned.** Keep the spare, and note in the record that the file left after the set with no later record. Refuse to restore such a set until a flag says whether the program moves the file again when it resumes.

**An attempt that was not kept.** The commit "watched: put ended months on trial, and listen to the outputs' names" put the file back, and launched again without it if the program added a later record. The script passed, but a program that 0.6.0 ran rightly did not. See [the trial](../observing-users-files.md#a-file-that-ends-at-a-set-went-back-on-trial).

| Script in `test/e2e/watch` | What the trial did |
|---|---|
| `month-on-trial-has-no-rows.sh` | The next month had no record, so the trial never failed, and the old month was renamed as the new one, with status 0. |
| `month-on-trial.sh`, `many-months-on-trial.sh` | Both were right, for one more launch. |

**The fix turns that trial round.** The first launch goes without the month, as in 0.6.0, so no program that was right there is launched differently. The harm that the other kind then does can be undone: it packs an empty file, and packs the real one over that when it is launched again. So the set keeps the month's spare, and the watcher waits for proof that the program has missed it. The proof is that the name's first file leaves with no record, where the original launch had put a record into it. A program whose next month really is empty never gives that, and all three scripts above pass unchanged. `watched/ended.go` has the rule.

A rollback to an older set of this kind finds no spare, so nothing could be undone. That restore is refused until the user has put the month back, or has said once that the program does not miss it: `test/e2e/watch/rollback-to-packed-month.sh`.

**With no proof.** With `--output-flushed`, a failure before the next month's first row leaves none, and the month's spare used only to be put aside. A program that packs again does so before it begins any set. So if an empty file leaves that early, the job now ends with 70 and asks which it was: `test/e2e/watch/rare-month-packed-again.sh`. A right model whose empty month ends between two sets is asked too, once.

**What remains.** The launch that gives the proof may leave [an extra month in an archive](month-archived-twice.md). A program that reads its old month as it resumes, and fails for want of it, is not helped.

**A month that is emptied in place.** A model that tested the fix packed with `gzip <hist >month.gz; : >hist`, and lost the month in silence: `test/e2e/watch/month-packed-and-emptied.sh`. A held descriptor keeps nothing of such a file, and a copy made when the set appears would lack the rows in the program's buffer. Nor can a relaunch show that an empty file was emptied again. So `watched/emptied.go` only notes how each output begins when a set is first seen, and the restore refuses as it does after a rollback. Not saving such sets was the other choice. It would have stopped programs that do not pack again, which 0.6.0 ran rightly. A program that packs and empties between two listings is [heard instead](month-emptied-unseen.md).
