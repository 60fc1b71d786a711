# The status was OK with kept checkpoints lost

Script: `test/privileged/store/status-ok-after-purge.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a purge).

**How it showed.** Three checkpoints that the rule keeps are known to be lost. The screen counts them, but the level is OK, with no problem.

**Cause,** by the finder's reading. ops/health/judge.go:205 judges only pins and the newest.

**Fix.** Any listed checkpoint that is lost is a warning.

**Test.** The script, which fails on 0.5.0.

**Cost.** The warning stands until the rule lets that checkpoint go.

**Elsewhere.** See `lost-checkpoint-is-green`, for the page and for a store with no agents.
