# The store grew without bound for a VeloC program that left names behind

Script: veloc-retired-names-kept-for-ever. A model that tested [the fix to the rule](veloc-rule-keeps-half-round.md) found it. That fix had caused it.

**How it showed.** A program had a name for each year, and the step for its version. `100steps:2` kept every multiple of 100. Another put the step in some of its names, and each of those checkpoints stayed.

**Cause.** Each name had periods of its own, and those of a name that is no longer written never end. The rule's checkpoints also kept a round for each old name.

**Fix.** Names have periods of their own only if one of them has taken a version below one that the job had reached. A checkpoint whose names have over 8 different versions keeps at most 8 rounds.

**Tests.** The script and `TestNamesThatAreLeftBehindAreNotKeptForEver`, which failed before.

**Cost.** If names do count apart, the term's count still stays for each that is left behind, since it cannot be told from one that is seldom written.
