# `kedge restore-plan` ignored a rollback that was under way

Script: `test/privileged/store/plan-misses-waiting-rollback.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (a rollback times out).

**How it showed.** `restore-plan` names step 20 with status 0. The restore takes step 10.

**Cause,** by the finder's reading. control/coordinator/restores/plan.go:29 ignores `RollingBack`.

**Fix.** The plan names that rollback's source, and says why.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** `kedge export` had the same mistake.
