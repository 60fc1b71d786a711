# `kedge reset` deleted the user's file called `job`

Script: `test/privileged/store/reset-deletes-users-job-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (`kedge init .` in a run directory).

**How it showed.** `kedge reset` deletes the user's batch script called `job`, and `kedge run` overwrites a file called `notice`.

**Cause,** by the finder's reading. format/ledger/jobmark.go:20 and ops/notice/notice.go:48 take the names for their own. store/setup/setup.go:19 lists neither.

**Fix.** `kedge init` refuses a place that has any name which Kedge uses at the top of a store, as a file or as a directory. A `job` that is not empty is neither a mark nor deleted.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** In a store that 0.5.0 made beside a user's `notice`, `kedge run` still overwrites that.
