# A relaunch missed part of its standard input

Script: `test/privileged/launch/launches-share-stdin-offset.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** A process that still had the first launch's input read two bytes. The second launch then read the lines 2 and 3 of three, and the status was 0. The script's own process stands in for a launcher that lingers.

**Cause.** Every launch got the same open file, and so the same offset.

**Fix.** Each launch opens the file anew, through `/proc`. One that only another user could open goes through a pipe. The caller's offset never moves, so the code that put it back is gone.

**Cost.** None.
