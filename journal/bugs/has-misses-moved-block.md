# A rank that was new to an array did not load it

Script: `test/privileged/bindings/has-misses-moved-block.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The ice goes from 2 of 4 ranks to 3 of 4. With the manual's own `kedge_has(k, 'ice')`, the new ice rank runs on from initial values, with no error. The old checkpoint is pinned.

**Cause.** As has-misses-moved-scalar.

**Fix.** As for [the scalar](has-misses-moved-scalar.md). A program that skips the load anyway has its first save refused, by [the rule for what a run has loaded](../what-a-run-has-loaded.md).

**Test.** The script, which failed before the fix.

**Cost.** See the rule.
