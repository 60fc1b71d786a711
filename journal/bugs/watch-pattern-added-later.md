# A pattern that was added later had its file moved aside

Script: `test/privileged/watch/watch-pattern-added-later.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The user adds a forgotten `--watch 'ice.{step}'`. The restore moves the restored step's ice file aside, the ice starts cold, and the status is 0.

**Cause,** by the finder's reading. Only patterns that were removed are refused (watched/target.go:30). `staleSince` moves all else with the label (watched/putback.go:193).

**Fix.** Files of the restored label that the checkpoint's patterns did not name stay in place, which also covers a pattern that is widened. If a new pattern has no such file, the job is refused.
