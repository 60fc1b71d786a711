# A writer's fault that began with a launch cost the last whole set

Script: `test/e2e/watch/dated-unfilled-sets-lose-whole.sh`. A model found it on the real programs, as a variant of [half-filled sets](unfilled-sets-push-out-whole.md). 0.7.0 had it too.

**How it showed.** The sets were named by `{time}`, and their writer was killed half way from the second leg's first set on. The log said nothing, and two legs later no whole set was left.

**Cause.** Without `{step}`, a launch's first save pins the checkpoint that it was given. That pin took the place of the one for fewer values, and later launches took it back.

**Fix.** Such a pin has both reasons in its note, and is taken back only when neither rule keeps it. The log says that the set may lack values. Testing the values first would have let melting ice take back the pin that guards against starting over. A pin that is never taken back would have grown a sea-ice model's store at many of its legs. `TestAPinStaysWhileEitherOfItsKindsKeepsIt` tests the rule.

**Cost.** None beyond the two pins of each kind.
