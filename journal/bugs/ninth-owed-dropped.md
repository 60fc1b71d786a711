# ninth-owed-dropped

Script: `test/privileged/copies/ninth-owed-dropped.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The store lags by 14 checkpoints of 1 MiB. Three saved ones that the rule names are deleted as "the nodes have no room", with 63 GB free, and a fourth is gone after the agents restart. No call is skipped.

**Cause,** by the finder's reading. control/catalog/retain.go:13 lets at most eight wait.

**Fix.** None has been tried yet, and the script is expected to fail.
