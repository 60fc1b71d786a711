# partners-without-store-stop-drain

Script: `test/privileged/stalls/partners-without-store-stop-drain.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Two of 18 nodes, which are partners, lose their mounts. Nothing becomes durable while that lasts, and Blame says "no node".

**Cause,** by the finder's reading. Only holders drain. The relay is used for thinned checkpoints alone (control/coordinator/storework/bundles.go:59).

**Fix.** None has been tried yet, and the script is expected to fail.
