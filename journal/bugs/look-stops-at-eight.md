# The leader's look missed a file that was cut short

Script: `test/privileged/store/look-stops-at-eight.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (the same, with over eight nodes).

**How it showed.** With agents, `recover` and `drain --wait` call a pin durable whose ninth file is cut, and the nodes that could mend it are let go.

**Cause,** by the finder's reading. control/storejob/storejob.go:159: `endsPerLook` is 8.

**Fix.** `ledger.SpoiledBundles` lists the files and reads the end of each. The leader's look, `kedge recover`, a rollback with no agents, the adoption of a finished drain and the match of a moved store all use it.

**Test.** The script, which fails on 0.5.0.

**Cost.** 2,048 reads for a checkpoint of 2,048 nodes, 64 at a time. At 50 ms a call that is 1.6 s, by reasoning.

**Elsewhere.** See [One view of a store](../one-view-of-a-store.md).
