# `kedge export` took a side of a fork

Script: `test/privileged/store/export-at-fork.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a backup is put back).

**How it showed.** While restores fail for the fork, `kedge export DIR` writes step 20 with status 0 and no word of the nodes' step 50.

**Cause,** by the finder's reading. ops/archive/durable.go:43 ignores `status.Fork`.

**Fix.** With no ID, it fails while a restore could not choose: at a fork, and while a rollback waits.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** See `plan-misses-waiting-rollback`.
