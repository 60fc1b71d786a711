# A rebuilt log forgot the store's rule

Script: `test/e2e/retention/recover-from-forgets-rule.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** After a purge and `kedge recover`, the store had no rule. The next agents gave it theirs, and deleted every later month.

**Cause.** Only the log had the rule.

**Fix.** Each commit record carries it, and a rebuilt log keeps all that the rules in its records keep.

**Cost.** A few bytes in each record. A rule that was shortened may come back longer, and one that was given after the last checkpoint must be given again, as the command says.
