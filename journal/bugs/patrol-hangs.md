# One file on a dead server stopped the patrol

Script: `test/privileged/stalls/patrol-hangs.sh`. A model saw it by reading, and another showed it on the real programs.

**How it showed.** Opening one kept bundle hung. A newer checkpoint's bundle was then purged, and it was still called durable two minutes later. The status did warn of a look that hangs.

**Cause.** [The patrol](../patrol.md) looks at one file at a time, and had no time limit, since each try at such a file leaves a thread behind.

**Fix.** It waits 10 s for a file and goes on. It never looks at a file whose last look still hangs. The warning lasts as long as any does.

**Cost.** Up to 32 threads for each leader. With that many hung, the patrol waits as before, since any further look might take one more. A server that holds more of the kept files than that therefore still stops it, and the warning is all that is left. The gate's own look has a limit, and keeps the nodes' copies if it fails.
