# reset-deletes-users-job-file

Script: `test/privileged/store/reset-deletes-users-job-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (`kedge init .` in a run directory).

**How it showed.** `kedge reset` deletes the user's batch script called `job`, and `kedge run` overwrites a file called `notice`.

**Cause,** by the finder's reading. format/ledger/jobmark.go:20 and ops/notice/notice.go:48 take the names for their own. store/setup/setup.go:19 lists neither.

**Fix.** None has been tried yet, and the script is expected to fail.
