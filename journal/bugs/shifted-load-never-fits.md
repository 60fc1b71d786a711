# A load that moved between ranks was said never to fit

Script: `test/privileged/stalls/shifted-load-never-fits.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (with `--memory` or `--disk`).

**How it showed.** A node's state stays the same size, but moves between its ranks. A save by value, even a required one, fails with the fatal `KEDGE_ENOROOM`: the cap "can never hold" a state that the node never had. `--disk` gives the same.

**Cause.** The limits add the caller's new size to the other ranks' old ones (internal/node/runs/limits.go:20, runs/rank.go:271).

**Fix.** The verdict adds only the sizes that ranks have brought to one call, for memory, disk and lists of regions alike. That sum is a lower bound, so "never" is always true.
The mixed sum still decides whether buffers are offered ahead, and gives the figure in the advice. If the call was skipped before enough ranks had come, the later ones get the error all the same, so a hopeless job is not skipped for ever.

**Test.** The script, which failed before the fix.

**Cost.** Ranks that come before the sum passes the cap may return from that call with success or a skip, while the later ones get `KEDGE_ENOROOM`.
