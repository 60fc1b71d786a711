# plan-does-not-look

Script: `test/privileged/store/plan-does-not-look.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a purged file is brought back).

**How it showed.** The plan gives 8 and advises a rollback. The restore takes the newest.

**Cause,** by the finder's reading. control/coordinator/restores/plan.go:35 does not search, as `choose` does.

**Fix.** None has been tried yet, and the script is expected to fail.
