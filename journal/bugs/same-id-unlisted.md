# same-id-unlisted

Script: `test/privileged/store/same-id-unlisted.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A backup with a longer log is copied over. The store's own pin of step 9000 is unlisted, and the job resumes from step 40. `recover` names its directory.

**Cause,** by the finder's reading. control/epoch/salvage.go:179.

**Fix.** None has been tried yet, and the script is expected to fail.
