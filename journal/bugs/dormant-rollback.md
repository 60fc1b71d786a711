# dormant-rollback

Script: `test/privileged/store/dormant-rollback.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (an I/O error or a kill).

**How it showed.** A rollback with no agents fails with status 1. `list` and `show` have no trace of it, and give step 30. The next agents carry it out, and steps 20 and 30 are deleted.

**Cause,** by the finder's reading. control/epoch/visit.go:104 writes the manifest, which control/epoch/claim.go:207 takes for the decision. ops/stored/stored.go:57 reads only `Durable`.

**Fix.** None has been tried yet, and the script is expected to fail.
