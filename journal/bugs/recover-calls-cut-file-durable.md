# recover-calls-cut-file-durable

Script: `test/privileged/store/recover-calls-cut-file-durable.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a copy ends within a file).

**How it showed.** `recover` gives 0 and lists the checkpoint as durable. The job then cannot start.

**Cause,** by the finder's reading. ops/stored/stored.go:99 and control/epoch/salvage.go:223 go by names. So does a rollback.

**Fix.** None has been tried yet, and the script is expected to fail.
