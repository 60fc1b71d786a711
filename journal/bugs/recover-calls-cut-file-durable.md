# `kedge recover` called a checkpoint with half a file durable

Script: `test/privileged/store/recover-calls-cut-file-durable.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a copy ends within a file).

**How it showed.** `recover` gives 0 and lists the checkpoint as durable. The job then cannot start.

**Cause,** by the finder's reading. ops/stored/stored.go:99 and control/epoch/salvage.go:223 go by names. So does a rollback.

**Fix.** `ledger.SpoiledBundles` lists the files and reads the end of each. The leader's look, `kedge recover`, a rollback with no agents, the adoption of a finished drain and the match of a moved store all use it.

**Test.** The script, which fails on 0.5.0.

**Cost.** One read of 8 bytes for each file.

**Elsewhere.** See [One view of a store](../one-view-of-a-store.md).
