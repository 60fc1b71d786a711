# `kedge drain --wait` ended just before the last owed checkpoint was durable

A model that fixed the launcher saw `small-spare-drops-rule` fail once under load.

**How it showed.** The command exited with 0, and `kedge list` then showed a checkpoint that the rule names as only saved.

**Cause.** With no run going on, the command works out anew at each step what the store is owed. A checkpoint is owed no more once it has its manifest, which comes before its entry in the store log.

**Fix.** The command also waits for every checkpoint that lacks only that entry.

**Test.** `TestDrainWaitsUntilTheStoreLogListsWhatTheRuleIsOwed`.

**Cost.** The command can take one write of the log longer.
