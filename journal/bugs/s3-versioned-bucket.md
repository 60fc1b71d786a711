# A bucket that keeps versions was accepted, and grew without end

Script: `test/e2e/s3/s3-versioned-bucket.sh`.

**Found by** a model, as a tester.

**How it showed.** Three batches of 40 saves took 10, 23 and 41 s, and MinIO grew by 45 MB with each, though the store kept 2 MB. `kedge doctor` passed it.

**Cause.** Such a bucket keeps every deleted checkpoint, and every beat of the lease. Only the manual asked to leave versioning off.

**Fix.** `kedge init` refuses it, and `kedge doctor` fails. Agents still start, so that a job can be restored from such a store. Kedge could delete the versions, but the site has turned them on to prevent just that.

**Test.** The script, which failed before the fix.

**Cost.** One request. Keys that may not ask get no refusal, and neither does a MinIO bucket that exempts any prefix.
