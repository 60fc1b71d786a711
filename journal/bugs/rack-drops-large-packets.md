# A rack that dropped only large packets stopped the saves

Script: `test/privileged/stalls/rack-drops-large-packets.sh`. A model had seen it twice, and another repeated it.

**How it showed.** Nothing was saved for the 70 s that the trial lasted. The status was OK, and a rack of spares stood idle.

**Cause.** Heartbeats and soundings are small, and passed. Bytes that do not move at all are no crawl, so only each call's deadline counted, and it takes three counts to be sick.

**Fix.** Each 10 s counts in which the oldest call stands still, against the nodes whose sealed bundles have not reached enough domains. Every rank must have called, those nodes must be fewer than half, and none counts whose bundle was turned away for room. A large or slow cluster allows longer. In the script, the job has saved ten more after 40 s.
Large soundings were not built. They would condemn a healthy path that clamps TCP's segments.

**Test.** The script. Before the fix its fault was run for 70 s, and not for its full 150.

**Cost.** A path that takes no copies for 30 s now costs a relaunch, even if it would have healed. That is reasoned, not measured.
