# A scalar that had moved to other ranks began again from zero

Script: `test/privileged/bindings/has-misses-moved-scalar.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A coupled job resumes on as many ranks, with its ice on other ranks. A `same` field behind the manual's `kedge_has` guard starts again from 0. There is no error and no pin, and the checkpoints that had the value are deleted. On another number of ranks it is loaded.

**Cause.** `kedge_has` looks only at the rank's own shard unless the count differs: client/c/calls/loop.c:17. The check at the save has the same blind spot, and the fallback pin is only for blocks: client/c/regions/filled.c:40, 59.

**Fix.** Every probe gives the whole job's arrays, and `kedge_has` answers from them. See [the rule for what a run has loaded](../what-a-run-has-loaded.md).

**Test.** The script, which failed before the fix.

**Cost.** See the rule.
