# one-rack-heir-keeps-donors

Script: `test/privileged/copies/one-rack-heir-keeps-donors.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A job with `--keep 4` moves to nodes of one rack. The old nodes stay held although it has resumed and the store is idle. If a signal then stops the job, the old `kedge run` says that the hand-over failed, and launches the stopped job again.

**Cause,** by the finder's reading. control/coordinator/handover/donors.go:94 waits for older saved checkpoints to get two domains or be durable, but control/catalog/policy.go:62 never drains them. launch/handover.go:100 gives up after 30 s.

**Fix.** None has been tried yet, and the script is expected to fail.
