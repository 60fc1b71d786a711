# A set that the rule names was passed over, and pruned

Script: `test/e2e/watch/month-before-last-never-saved.sh`. A model found it in 0.7.0, on the real programs, in plain use.

**How it showed.** LAMMPS exits just after its last set. The set before it was never saved, `--prune` deleted it, and the log was silent.

**Cause.** Only the newest finished set was saved, and the watcher knew nothing of the store's rule.

**Fix.** The sets that the rule names are saved first, and never pruned unsaved. The log names every other that is passed over. See [the rules for sets](../no-set-unsaved-in-silence.md).

**Cost.** `kedge run` reads the store's log once a minute. A rule that names sets faster than they can be saved makes the saves fall behind.
