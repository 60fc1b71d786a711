# A restore replaced a set that the program had finished after its save

Script: `test/privileged/watch/watch-first-saved-set-changed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The restore replaces the finished file with the unfilled one that it saved. Status 0.

**Cause,** by the finder's reading. `fetch` puts back whatever differs (watched/putback.go:52).

**Fix.** The record names its launch. If the very next launch of that `kedge run` finds other bytes with a later time, only the program can have written them, and the job ends with 70. A later launch cannot judge so, since programs may set a flag in the set that they resume from.

The first version of that check stopped sound jobs after a spare had moved the later ranks by one node. Each node then compared another's saved file with its own of the same local name. The full tests showed that in `coupled-script-swaps-files` and `mpirun-mapping-swaps-files`. The record now names its node, and a local file is judged only there.
