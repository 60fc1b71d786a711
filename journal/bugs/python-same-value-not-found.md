# Python did not find a value that another rank had saved

Script: `test/privileged/bindings/python-same-value-not-found.sh`. A model found it in 0.5.0, in plain use.

**How it showed.** On as many ranks, a `Same` dict that another rank had saved raised KeyError, and `saved.get` gave its default.

**Cause.** The binding knew only the rank's own shard.

**Fix.** It asks the core for any other name, and the core answers by [the rule for what a run has loaded](../what-a-run-has-loaded.md).

**Test.** The script. Its question about a name that nobody saved caught a first version of the fix, which took an empty description for a value.

**Cost.** See the rule.
