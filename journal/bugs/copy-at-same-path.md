# copy-at-same-path

Script: `test/privileged/store/copy-at-same-path.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `reset` on a copy at the same path deletes the real job's checkpoints.

**Cause,** by the finder's reading. control/operator/client.go:292; store/creds/creds.go:119.

**Fix.** None has been tried yet, and the script is expected to fail.
