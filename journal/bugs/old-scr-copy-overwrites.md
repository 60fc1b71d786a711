# A copy of an old job made the first read an earlier step

Script: `test/upgrade/scr/old-scr-copy-overwrites.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A copy of a job from 0.3.0 (`SCR_CACHE_BYPASS=0`, not flushed) writes step 3 over the first job's files. That job saved step 8, and reads step 3.

**Cause,** by the finder's reading. client/scr/place.c:136, `may_write`: an old record has no home.

**Fix.** What the copy writes has its old time, so it is [no edit](scr-cut-file-taken-for-edit.md), and the first job puts its own files back. The copy still writes there, since its record does not say where it came from. It keeps what it replaces.
