# A watcher killed another job's program

Script: `test/privileged/access/watcher-kills-other-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** Two watched jobs in two directories each read a file with `export KEDGE_STORE=checkpoints` in their script. The start of one kills the other's program with SIGKILL.

**Cause,** by the finder's reading. internal/launch/watched/processes.go:44 resolves the other process's relative store in its own directory.

**Fix.** A launch's processes get the store's full name in `KEDGE_WATCHED_STORE`, and a relative name never matches.
