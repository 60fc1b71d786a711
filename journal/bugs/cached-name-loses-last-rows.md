# cached-name-loses-last-rows

Script: `test/privileged/outputs/cached-name-loses-last-rows.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After a relaunch on a node that remembers names (MooseFS, 5 s), the rows after the last checkpoint are in no file. Status 0.

**Cause,** by the finder's reading. The rank reopens the deleted file; feed.c:100 passes over a missing one.

**Fix.** None has been tried yet, and the script is expected to fail.
