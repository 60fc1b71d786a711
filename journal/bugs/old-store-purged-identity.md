# A purge of a store of 0.3.0 hid the nodes' later work

Script: `test/upgrade/store/old-store-purged-identity.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (0.3.0, with no drain first).

**How it showed.** The job resumes from step 10, though the nodes have step 30.

**Cause,** by the finder's reading. store/creds/identity.go:37.

**Fix.** Credentials now have a name on their certificate that no identity has. So an identity that had to be taken from them shows it, and an agent then refuses to start beside undrained copies that may be the job's. Its error gives the name to which their directory is to be renamed.

**Test.** The script, which fails on 0.5.0.

**Cost.** Copies of 0.3.0 name no store, so those of another job cause the refusal too.

**Elsewhere.** See [A store's identity](../store-identity.md).
