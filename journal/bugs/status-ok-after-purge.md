# status-ok-after-purge

Script: `test/privileged/store/status-ok-after-purge.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a purge).

**How it showed.** Three checkpoints that the rule keeps are known to be lost. The screen counts them, but the level is OK, with no problem.

**Cause,** by the finder's reading. ops/health/judge.go:205 judges only pins and the newest.

**Fix.** None has been tried yet, and the script is expected to fail.
