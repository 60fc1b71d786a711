# Python missed a list of objects that was reversed

Script: python-reversed-list. It was noticed while fixing python-object-aliases.md. Release 0.3.0 had no guard at all.

**How it showed.** A model kept two objects in a list, and did `levels.reverse()` and `old, new = levels` at each step. It resumed with its arrays exchanged, and ended with 49 and 80 in place of 55 and 89.
The manual says that such a trade is seen three levels down.

**Causes.** The search has 5,000 look-ups, and spent those of the third level on what NumPy's submodules hold, since imports come first among a program's globals.
And it enters each object once, under its nearest name. That was `levels[0]` at the restore and `old` at the checkpoint, so no name was in both.

**Fix.** The objects that modules hold are searched last. A name from the restore that the search no longer lists is looked up through the object that its first part now names.

**Test.** The script, which failed before the fix, and with the second half of it alone.

**Cost.** The guard now reaches as far as the manual says, so it also refuses a program that reorders such a list and does not depend on the order. Functions are its way on.
