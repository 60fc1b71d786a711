# Keepers found no room on disks that the job had used

Script: `test/e2e/launch/keepers-on-used-disks.sh`. The fault scenario `keeper-job-troubled-all` found it before any release.

**How it showed.** Keepers were accepted for the room that they had announced, and then could not gather. The large job stood still until the store had everything.

**Cause.** A copy that no record accounts for stayed until the epoch had begun a run and saved. Keepers do neither.

**Fix.** See [the design](../small-job-of-keepers.md).
