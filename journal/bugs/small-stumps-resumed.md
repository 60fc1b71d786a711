# Three stumps that each lacked little were resumed from

Script: review/small-stumps-resumed. A model that checked the fixes to watched sets found it.

**How it showed.** Three sets in a row lacked a twentieth of their only file. The third was saved, and a relaunch started from it.

**Cause.** By sizes alone, these are the sets of a program that has lost a few particles for good. That program was given the benefit of the doubt.

**Fix.** The benefit now needs a fact. Without one, the loss leaves [a doubt](../sets-in-doubt.md), and the next launch stops with 70 until the user rolls back or unpins.
The doubt ends by itself when the sets regain their size. Unlike a grave doubt, it does not keep the job from finishing with 0. These facts count:

- The file ends in the same eight bytes as in the last trusted set, and has them nowhere else. LAMMPS and OpenFOAM close their files with such a text. Such a set is saved at once.
- Other files have gained what it lost.
- Its sizes may have agreed by chance: other files vary by half of its loss, or only two sizes are known and it lost under 1%. Without this, 5 or more of the 600 generated programs were stopped.

After four pins, a new doubt hangs on the last of them, so a program whose sizes swing cannot fill the store.

| Not taken | Why |
|---|---|
| Relaunch from the trusted set, and take the same short sizes as proof | A limit on a file's size gives the same stumps again. The trusted set may be weeks old, and promise 4 lets only the user go back. |
| Never save such sets | A program that has shrunk would run unprotected. |
| Look for a full disk or quota | It may be free again by then, and programs give sets up for other reasons too. |

**Tests.** The script, `TestSetsThatLackLittleAreInDoubtUntilWholeOnesCome` and `TestSetsThatShrinkALittleAreResumedFromOnlyIfTheyEndAsBefore`.

**Cost.** A healthy program whose files shrink for good, and have no closing text, is stopped at its next launch unless its user has unpinned. Each inspection reads
eight more bytes of each file, and one node reads a short file through once. Records gain `endings` and `slight`; a release that does not know them ignores them.
