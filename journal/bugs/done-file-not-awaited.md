# A set was saved without its `--done` file

A model tried `kedge run` on a program that preallocates the set 3, and is killed while it has that open. Its script then fails at once, or four seconds later. No release had `--done`.

| The set 3 at the kill | The script fails at once | It fails later |
|---|---|---|
| Half filled, and 4 not begun | Resumes from 2 | Resumes from 2 |
| Full, and 4 begun | Resumes from 2 | Resumes from 3, whole |
| Half filled, and 4 begun | Resumes from 2 | **Resumes from 3, torn** |

The last row breaks the contract, since the set is not finished before the next is begun. The death closes the file, which then has its full size and a later label.
But it was just as torn with `--done 'done.{step}'` and no `done.3`, because either sign was enough. So such a program had no right way to be watched.

**Fix.** With `--done`, a set needs its marker, unless the program has exited with 0. A marker that never comes ends the job like any other wait. `TestALaterLabelDoesNotStandInForADoneFile` failed before.

**Not taken.** Kedge could mistrust a set that it has seen open under a later label. But it may first look after the death, so the answer would depend on when it looks.

Without `--done`, the last row was [closed later](death-closes-torn-set.md).

## A set that is rewritten during a save

`TestStepsThatBeginAgainAreNotCalledSaved` once ended with 0 under load. The program rewrote the set 1 after the set 2 was committed, and before the watcher had raised its floor, so that counted only as one fall.
A set is now earlier once a higher one has been found closed. `TestAnEarlierSetThatIsRewrittenDuringASaveIsNoticed` failed before.
