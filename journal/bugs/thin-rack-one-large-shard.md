# A thin link was put down to one shard's size

Script: `test/privileged/stalls/thin-rack-one-large-shard.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Saves take 9 s and not 0.1 s, and the rack is not replaced. With the other shards at 64 KiB and not 8 KiB, it recovered after about 65 s in one run of two.

**Cause.** The median's fixed costs are scaled by size (control/coordinator/attempts/late.go:34), and a domain needs two nodes that crawl (control/coordinator/triage/triage.go:228).

**Fix.** A node is also late if it takes three times as long as its own last five timely saves would have it, and 5 s more. Each of those is scaled up by the growth of its state, or of the bytes that it moved, and by any slowdown of the median node. Their median counts, so the save in which the fault began does not set the pace.
After three such saves the node is sick, and a spare takes its ranks. In the script, 30 saves then took 37 s.

To let one crawling node condemn its rack was not built. One bad disk would then need a rack of spares, and with fewer nothing would be replaced.
A link that is thin from a run's first save is still not found by one large shard. Nothing then shows that another node would be quicker. A new leader also starts with no earlier saves.

**Test.** The script, which failed before the fix.

**Cost.** If all links slow down and only the large shard shows it, that costs one useless relaunch. This is reasoned, not measured.
