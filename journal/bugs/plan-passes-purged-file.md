# `kedge restore-plan` called a purged checkpoint whole

Script: `test/privileged/store/plan-passes-purged-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `restore-plan` calls a checkpoint whole just after a purge, and the restore fails.

**Cause,** by the finder's reading. control/coordinator/restores/plan.go:35 goes by the catalog alone.

**Fix.** The leader answers `kedge restore-plan` once it has searched for what was lost, as a restore does, and has looked for the files that the restore would read from the store.

**Test.** The script, which fails on 0.5.0.

**Cost.** One look at the store for each plan that reads from it.

**Elsewhere.** Damage within a file is still found only by `kedge verify` or the restore.
