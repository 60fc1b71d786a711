# scr-takeover-stale-by-default

Script: `test/privileged/scr/scr-takeover-stale-by-default.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a takeover, one restart is given files of two checkpoints.

**Cause,** by the finder's reading. The adopted checkpoint's files never enter the table of writers (client/scr/writers.c), so they pass for input.

**Fix.** None has been tried yet, and the script is expected to fail.
