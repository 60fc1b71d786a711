# A rollback that had failed took effect later, unseen

Script: `test/privileged/store/dormant-rollback.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (an I/O error or a kill).

**How it showed.** A rollback with no agents fails with status 1. `list` and `show` have no trace of it, and give step 30. The next agents carry it out, and steps 20 and 30 are deleted.

**Cause,** by the finder's reading. control/epoch/visit.go:104 writes the manifest, which control/epoch/claim.go:207 takes for the decision. ops/stored/stored.go:57 reads only `Durable`.

**Fix.** The error says that the rollback may still take effect. `ledger.ReadView` finds a rollback that has its manifest and lacks its entry. `kedge list` and `kedge verify` name it, and readers refuse to name a newest checkpoint meanwhile.

**Test.** The script, which fails on 0.5.0.

**Cost.** One read for each such rollback.

**Elsewhere.** Letting only the log entry decide was turned down: the manifest also protects a confirmed rollback against a log that is one entry short.
