# A VeloC program's second name cost the rule a checkpoint

Script: veloc-late-name-deletes-rule. A model that tested [the fix to the rule](veloc-rule-keeps-half-round.md) found it. Release 0.3.0 has it too.

**How it showed.** A program wrote `ocean` up to step 500, and then version 1 of `result`. `100steps:3` deleted step 300.

**Cause.** A name got periods of its own only once its version had changed in labels that list several names. So step 1 was taken for a new period of `ocean`.

**Fix.** A label with one name gives that name's version too.

**Test.** The script, which failed before.

**Cost.** None.
