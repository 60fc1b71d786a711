# An output that stayed open through a restore got a hole

A model that tested the clients saw it by reading, and the test repeats it.

**How it showed.** A program opened its output with `"w"`, and later restored within the same run. Its next line came after a stretch of zeros. If the checkpoint was older than the file, that line went to `NAME.cut-1`.

**Cause.** A cut does not move the position of an open descriptor, and a file that is moved aside takes its descriptors with it. The manual says to open an output after the restore, but nothing failed otherwise.

**Fix.** After the cuts, each descriptor of the rank that can write and stands past an output's end is moved to that end. A file that the process has open for writing is emptied in place, and not moved. A first draft counted any descriptor, and so a watcher's own.

**Test.** `TestAnOutputThatStaysOpenThroughARestoreGoesOnAtItsEnd`.

**Cost.** A restore with outputs lists the rank's descriptors.

**Not covered.** Kedge cannot reach what a runtime has buffered, or a position that it keeps for itself, as Fortran's does.
