# After a takeover, a restart got files of two checkpoints

Script: `test/privileged/scr/scr-takeover-stale-by-default.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a takeover, one restart is given files of two checkpoints.

**Cause,** by the finder's reading. The adopted checkpoint's files never enter the table of writers (client/scr/writers.c), so they pass for input.

**Fix.** What the takeover's restart routes is entered in the table of writers, and later restarts are refused those files. The real library's `rank2file` maps tell them from inputs. Where there is none, the user must touch an input. `scr-takeover-keeps-input` covers both, with a map that was made from a reading of SCR's source, and not by SCR.
