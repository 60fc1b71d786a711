# `kedge export` wrote an older step with no remark

Script: `test/privileged/store/export-takes-older-silently.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** On a host that cannot reach the nodes, or with the store at another path (`HOW=path`), `export` writes step 10 with no remark, while step 30 is saved.

**Cause,** by the finder's reading. ops/archive/durable.go:28 takes no answer for no cluster.

**Fix.** It says that its answer is from the store alone whenever no agent can be asked.

**Test.** The script, which fails on 0.5.0.

**Cost.** One more line on standard error.

**Elsewhere.** `kedge list` and `kedge verify` said so already.
