# output-emptied-by-cached-name

Script: `test/privileged/outputs/output-emptied-by-cached-name.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A job with `--output` gave up, and left the name as a link. A node that remembers the name (MooseFS, 60 s) empties the only copy at the next start.

**Cause,** by the finder's reading. aside.c:85 makes no copy of a link's file.

**Fix.** None has been tried yet, and the script is expected to fail.
