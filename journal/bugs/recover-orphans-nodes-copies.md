# recover-orphans-nodes-copies

Script: `test/privileged/store/recover-orphans-nodes-copies.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (the store loses all but checkpoints/).

**How it showed.** After the `kedge recover` that the error asks for, the job resumes from step 10. The nodes' step 40 and pin are never seen. The status is OK, and `drain --wait` gives 0.

**Cause,** by the finder's reading. control/epoch/salvage.go:38 writes a log with no identity, and the `job` mark. store/creds/identity.go:37 invents one. node/agent/connect.go:97 skips its guard for that mark.

**Fix.** None has been tried yet, and the script is expected to fail.
