# A Python model that reopens its standard output loses saved rows

A model that tried to break a fix found it, on the real programs. No release had it.

**How it showed.** After its load, a model set `sys.stdout` to a new file on descriptor 1. After one kill, the output lacked steps 1 to 3.

**Cause.** [The cache of files](python-searches-heap-at-each-save.md) had come to be filled at the load, and a second file on one descriptor touches none of the known ones.

**Fix.** A load keeps nothing, as in 0.5.0. A save also searches again if a known file has lost a reference.

**Test.** `test/privileged/outputs/python-reopened-stdout-loses-rows.sh` failed before the fix.

**Cost.** One more search after a load.

**Elsewhere.** A second file that is opened on a known descriptor after the first save [needed another fix](python-second-file-loses-rows.md).
