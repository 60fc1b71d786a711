# old-store-purged-identity

Script: `test/upgrade/store/old-store-purged-identity.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (0.3.0, with no drain first).

**How it showed.** The job resumes from step 10, though the nodes have step 30.

**Cause,** by the finder's reading. store/creds/identity.go:37.

**Fix.** None has been tried yet, and the script is expected to fail.
