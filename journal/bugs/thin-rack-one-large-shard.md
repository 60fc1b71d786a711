# thin-rack-one-large-shard

Script: `test/privileged/stalls/thin-rack-one-large-shard.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Saves take 9 s and not 0.1 s, and the rack is not replaced. With the other shards at 64 KiB and not 8 KiB, it recovered after about 65 s in one run of two.

**Cause,** by the finder's reading. The median's fixed costs are scaled by size (control/coordinator/attempts/late.go:34), and a domain needs two nodes that crawl (control/coordinator/triage/triage.go:228).

**Fix.** None has been tried yet, and the script is expected to fail.
