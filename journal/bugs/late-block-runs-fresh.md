# A block that was protected after the restore ran on from its initial values

Script: `test/privileged/bindings/late-block-runs-fresh.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A tile that is protected after a restore on fewer ranks starts from 0, and is saved beside a tile of step 2. No call fails.

**Cause.** client/c/calls/checkpoint.c:63 only asks for a pin.

**Fix.** Such a block is refused unless the run has loaded all of its array. See [the rule for what a run has loaded](../what-a-run-has-loaded.md).

**Test.** The script, which failed before the fix.

**Cost.** See the rule.
