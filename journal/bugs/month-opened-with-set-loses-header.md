# A month that was begun with its set lost its header

Script: `test/e2e/watch/month-opened-with-set-loses-header.sh`. A model found it on the real programs, before any release. It came with the fix for [later months](later-month-left-in-place.md).

**How it showed.** A model wrote its restart, began the next month's file, and made its `--done` file. The next leg's restore moved the month away, and the model appended to a file with no header.

**Cause.** A set was dated without its `--done` file, and the last set of a finished program was treated like any other.

**Fix.** With `--done`, that file dates the set. A file with no record stays with the last set of a program that has exited with 0.

**Cost.** Without `--done`, such a program still finds its header in a cut after a failure, since up to then it does just what one does that writes the header again. With `--done`, an output on another node than that file is left out only if birth times show that it is later.
