# The store's rule kept the wrong checkpoints of a VeloC program with several names

Scripts: `veloc-rule-keeps-half-round` and `veloc-own-counters-lose-rule`. A model that tested the operator's tools found both. Release 0.3.0 has them too.

**How it showed.** With two names that share their versions, none of the checkpoints that `100steps:4` had kept could be restarted from. Where one name counted its own calls, the term kept only the last four calls.

**Cause.** A term keeps the first checkpoint of each period, which is the middle of a round, and only the newest checkpoint had [the round before](veloc-three-names.md) kept for it.
A checkpoint's step is its own name's version, so with two counters every call seemed to begin a period.

**Fix.** A later call of the same version takes the place of a period's first, since it carries that one. Whatever a term or a pin keeps also keeps the ends of the rounds that it lags behind.
A term in steps goes by each name's own versions. Names whose version never changes share one line, or a program that puts the step in the name would keep everything.

Going by the highest version in a label was rejected: a name that is no longer written would hold the step still.

**Tests.** The scripts, `TestWhatTheRuleOrAPinKeepsHasAWholeRound` and `TestARuleInStepsGoesByEachNamesVersions`.

**Cost.** The store keeps more for such programs: a term's count for each name that counts apart, and one more checkpoint for each version that lags. Names that share every version cost nothing more under a term in steps.
