# After NAME.kedge-cuts is deleted, lost rows of a reused output stay

A model that tried to break a fix found it, on the real programs. No release had it.

**How it showed.** A model archived an output, named it again, and was killed. Its script deleted the cuts and their list. The next run had a row twice.

**Cause.** Only a line in the list of cuts said that the finished file had gone, and the manual of 0.5.0 lets users delete that list.

**Fix.** Such lines are in a file of their own, `NAME.kedge-marks`.

**Test.** `test/privileged/outputs/deleted-cut-list-doubles-rows.sh` failed before the fix.

**Cost.** One more file beside such an output. A user who deletes that too gets the same wrong answer.

**Elsewhere.** The sums of large outputs were in that list as well.
