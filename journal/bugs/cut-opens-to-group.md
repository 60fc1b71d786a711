# cut-opens-to-group

Script: `test/privileged/access/cut-opens-to-group.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The cut of an output that only a project's group may read (640) has that mode and the user's primary group.

**Cause,** by the finder's reading. client/c/outputs/rewind.c:301 copies the mode without the group.

**Fix.** None has been tried yet, and the script is expected to fail.
