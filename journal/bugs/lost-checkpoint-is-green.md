# The page did not show a lost checkpoint

Script: `test/privileged/store/lost-checkpoint-is-green.sh`. A model found it in 0.5.0, in a browser.

**How it showed.** It said OK, and drew the checkpoint as durable. With no agents, or in the next allocation, the loss was nowhere.

**Cause.** Only pins and the newest were judged. With no leader, only the notice and the timesheet were read.

**Fix.** Any lost checkpoint is a warning, and is drawn as a fault. With no leader, the status, the page and the metrics take losses from the store log. The first two also name pins that it lacks, and a pending rollback.

**Test.** The script, which loads the page in Chromium, and fails on 0.5.0. `prometheus-alerts-of-bucket` has a real bucket and a real Prometheus.

**Cost.** One `ledger.ReadView` for each look that finds no leader.

**Elsewhere.** A finished job with a lost checkpoint now has the level WARNING.
