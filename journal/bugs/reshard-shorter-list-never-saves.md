# A list that lost an array after its load could not be saved

Script: `test/privileged/bindings/reshard-shorter-list-never-saves.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a full load on another count, a `Same` list has one array fewer. The save is refused for lacking "batches/5", so the job cannot go on there.

**Cause.** The leader judges by what is next saved, and not by what was loaded: internal/control/coordinator/attempts/layout.go:48.

**Fix.** The leader misses an array only if the run did not load it. See [the rule for what a run has loaded](../what-a-run-has-loaded.md).

**Test.** The script, which failed before the fix.

**Cost.** See the rule.
