# Python setters left other values than were saved

Scripts: python-setter-copy-spoils-level, python-setter-clears-level, python-setter-converts-misplaced and python-index-taken-for-step. A model that tested the clients found them.

**How it showed.** A setter wrote over a restored level, or a setter that converts its value left it at the old index, and every call succeeded. In the last script a right job was refused at every launch.

**Cause.** The restore guessed from a getter's address what its setter writes, and called a setter again only if its getter had returned the saved bytes.
The guard of python-level-by-step.md took an index that the restore had set for a step that was set too late.

**Fix.** Before any setter runs, the values of functions without setters are summed, and copied as far as 256 MiB and twice the setters' values allow. One that a setter changes, and that then has to move, comes from its copy, or is refused if it has none. All setters are then called again, since the change may have been meant.
A setter is called again if its getter has changed since its call. The guard leaves out numbers that the restore has changed, or that are protected and had their saved value.

**Tests.** The scripts, and the tests that use `restore_into` in test_guards.py.

**Cost.** Those copies, a checksum of each such value, and more calls of each getter.

**Changes that are meant.** A model that tested this fix found python-setter-boundary-undone and python-large-level-refused.
A change to a value that does not move now stays, and values again move before a setter whose array overlaps them.
Nor is a setter called again for a change in its own array while nothing has moved (python-setter-boundary-set-again).

**Still open.** A model that tested the fix showed more programs whose setters change another region on purpose. 0.3.0 resumes each exactly, and its manual did not rule them out.
Each looks like a setter that has missed its array or spoilt another, so to keep the change would be one more guess.

In python-setter-boundary-behind-copy, the region's getter returns a copy. The restore cannot see that nothing has moved, and calls that region's setter again with the stale halo.

In python-setter-boundary-in-new-array, the setter makes a new array with the halo filled. The restore takes that for another level, and fills it with the saved value.

In python-setter-boundary-in-moved-level, the index's setter carries the level over, and a later one fills its halo. The restore moves the level after both, and finds the old place unchanged, so it calls no setter again.

In python-setter-boundary-in-large-level, those two setters come in the other order, and the level has no copy. Every restore from an odd step is refused. That refusal came with this fix.
Its message advised a setter for the level, which turned it into a wrong answer. It now gives the manual's rule.

**An attempt that failed.** Once anything had moved, the restore called every setter once more, in order, and let their changes stand.
That mended the first and third of these scripts, and not the second. Of 30,000 generated programs, it mended 4,124 and gave a wrong answer for 106 that were right.
It also calls the setters of every program with `lambda: levels[now]` twice, so one that adds the saved time to its clock resumed at 18 and not 9, with no error. It was not landed.

**Closed.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter. The open scripts are ported to `save` and `load`, and pass.
Deleted with what they tested: python-index-taken-for-step, python-large-level-refused, python-setter-boundary-set-again, python-setter-boundary-undone, python-setter-clears-level, python-setter-converts-misplaced, python-setter-copy-spoils-level.
