# `kedge restore-plan` missed a file that had come back

Script: `test/privileged/store/plan-does-not-look.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a purged file is brought back).

**How it showed.** The plan gives 8 and advises a rollback. The restore takes the newest.

**Cause,** by the finder's reading. control/coordinator/restores/plan.go:35 does not search, as `choose` does.

**Fix.** The leader answers `kedge restore-plan` once it has searched for what was lost, as a restore does, and has looked for the files that the restore would read from the store.

**Test.** The script, which fails on 0.5.0.

**Cost.** The plan waits for the search, for at most `--restore-wait`.

**Elsewhere.** `kedge drain` and `kedge verify` searched already.
