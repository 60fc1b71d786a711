# A store that had lost its identity hid the nodes' later work

Script: `test/privileged/store/recover-orphans-nodes-copies.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (the store loses all but checkpoints/).

**How it showed.** After the `kedge recover` that the error asks for, the job resumes from step 10. The nodes' step 40 and pin are never seen. The status is OK, and `drain --wait` gives 0.

**Cause,** by the finder's reading. control/epoch/salvage.go:38 writes a log with no identity, and the `job` mark. store/creds/identity.go:37 invents one. node/agent/connect.go:97 skips its guard for that mark.

**Fix.** Credentials now have a name on their certificate that no identity has. So an identity that had to be taken from them shows it, and an agent then refuses to start beside undrained copies that may be the job's. Its error gives the name to which their directory is to be renamed.

**Test.** The script, which fails on 0.5.0. `lost-identity-is-renamed` follows the error's advice.

**Cost.** The operator renames a directory on each node.

**Elsewhere.** See [A store's identity](../store-identity.md).
