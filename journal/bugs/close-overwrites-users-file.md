# close-overwrites-users-file

Script: `test/privileged/outputs/close-overwrites-users-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A file that the user puts at the output's name during a run is destroyed at `kedge_close`, with no cut.

**Cause,** by the finder's reading. moor.c:8.

**Fix.** None has been tried yet, and the script is expected to fail.
