# The set 5 got the pointer of 4.5

Script: pointer-names-other-set. A model that tested the launcher found it.

**How it showed.** After a crash, the pointer that was put back named another set than the files and the output did.

**Cause.** A label counted as mentioned wherever no digit touched it, and the last new mention won.

**Fix.** A mention inside another set's label does not count. Among the rest, the one with most of a file's name around it wins, and then the first.
The first rule alone failed for a pointer that is written before its set, whose label is not yet known. Barring a point beside the label would have
lost `mom10.9.5`.

**Test.** The script and `TestAPointerGoesWithTheSetThatItNames`.

**Cost.** None.
