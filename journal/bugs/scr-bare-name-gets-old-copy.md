# A bare name was routed to a checkpoint's old copy

Script: `test/privileged/scr/scr-bare-name-gets-old-copy.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A restart routes `settings`, which exists and was just edited. It silently gets `step2/settings`. The real library gives the named file if it is readable (src/scr.c, SCR_Route_file).

**Cause,** by the finder's reading. The guess by last name comes before the look at the path (client/scr/dataset.c:136).

**Fix.** A file that is there, and that no checkpoint wrote, is given as it is named. `SCR_Route_file` in SCR's commit 4fca9d45 does the same.
