# A set is saved with the pointer of the set before

Scripts: `watch-pointer-names-next`, `pointer-has-time-of-day`, `pointer-rivals`, `old-pointer-names-next`, and the open `pointer-names-removed-set` and `pointer-beside-backup`.
A model that tested the clients and `kedge run` found the first two. 0.3.0 has them too.

**How it showed.** The pointer reads `last=30 next=40`. Set 30 came back with `last=20 next=30`, so the program went on from 20, and the output had ten steps twice.
Set 8 likewise came back with `13:10:08 checkpoint 7`. The form `writing 8 checkpoint 7` did so once.

**Cause.** The first version that mentions a label is taken to name that set, unless a later one is more like a file's name.
After their first set, `last=30 next=40` after set 30 and `40 previous 30` before set 40 are the same writes in the same order. No choice among the versions is right for both.

**Fix.** The two programs differ once they are resumed, so the choice is put to the test then. A checkpoint also keeps up to two later versions that have its label.
The launch gets the same version as before. If the program begins a later set or exits, and has written a restored file again while no node saw one read, it did not start from that set.
Nothing of that launch is saved, and the next gets the next version. The same follows if it writes an earlier set, which used to end the job. With no version left, the job ends with 70.
So does a job whose checkpoint has no later version, as those of 0.3.0 have not, if the pointer has the label of an earlier set that is still there. The refusal names the way on.
Any other checkpoint is restored as before.

The first script then ended with 70, since a launch's first version is given to no set but its own, and the second set was the last. A last set that has no
version now gets the one that the program left, if that has the label in a new place.

**Tests.** The scripts, `TestACheckpointKeepsEachVersionThatMayNameItsSet` and `TestEachMisledLaunchGetsTheNextRivalUntilNoneIsLeft`.
`pointer-rivals` also runs three programs that must not be relaunched for this.

**A wrong turn.** A model that tested the fix found right programs that were taken for misled ones, and given up. One appends a note to the restored file before it reads that
(`resumed-set-marked`), and one changes it through a mapping (`resumed-set-mapped`). A write now hides later reads only once its node has appended to an output, and any mapping counts as reading.

**Cost.** Each recovery of such a program takes one more launch and two more intervals, and counts one more crash, so `--max-failures 1` gives it up. Records gain `rivals`.
A program whose pointer lists earlier sets, and that writes its starting set again, is given too late a pointer if it reads that set where no watcher runs. It then finds no such set.

**Still open.** The checkpoint's own pointer is still the early one, and an export has that. If the set that it names has gone, every launch fails before it shows anything, and the job is given up.
To try the next version after any failed launch would hand it to a right program that had only crashed twice.
The test is also blind to a script that reads every set before it starts, and steps are then still repeated. A right program with that script, which
writes a header and then its starting set again, makes the same calls in both launches.

A model that tested the fix showed that a right program can still be taken for a misled one (`resumed-set-marked-after-output`, which is open). Its pointer lists an earlier set, and its script
writes a line to an output and then a note to the restored file, before anything reads that. The job is given up, and so is each rerun, though 0.3.0 resumes it.
A misled program that reads its set back makes the same calls, so to count that read would let it repeat steps with no word.

**Two earlier fixes were undone.** Each broke a program that 0.3.0 resumed. Other models found that when they tested the fixes, and their scripts stay as tests.

| Tried | What it broke |
|---|---|
| A version from before the set gives way to a later one that has the label in another place. | A pointer that lists the newest two sets, a second before the set. The job could not resume (`watch-pointer-keeps-previous`). |
| A version that is heard of while its set is the newest, with the label in a new place, wins. | `checkpoint 9 previous 8` just before set 9. The job ended with 0, and its output lacked a step (`pointer-just-before-set`). |

To save no set whose label stands in two versions was built too, and never landed. `watch-pointer-keeps-previous`, which 0.3.0 resumes, then saved nothing before its crash.

| Not built | Why |
|---|---|
| See whether a launch's first version comes before its first set. | The other program may begin with `last=0 next=10`. |
| Give each version to the set that is nearest in time. | A set may take longer to write than the steps between two sets. |

Closed by [the one rule](../one-rule-for-watched-sets.md) (`pointer-beside-backup`, `pointer-names-removed-set`, `resumed-set-marked-after-output`): a pattern for a pointer is refused, and the job's script writes it from the restored label.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `pointer-has-time-of-day`, `pointer-just-before-set`, `pointer-rivals`, `watch-pointer-keeps-previous`.
