# plan-passes-purged-file

Script: `test/privileged/store/plan-passes-purged-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `restore-plan` calls a checkpoint whole just after a purge, and the restore fails.

**Cause,** by the finder's reading. control/coordinator/restores/plan.go:35 goes by the catalog alone.

**Fix.** None has been tried yet, and the script is expected to fail.
