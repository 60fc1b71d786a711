# The death of the keepers' leader let the next job forget them all

Script: `test/e2e/launch/next-job-ousts-silent-keepers.sh`. A model found it in release 0.7.0.

**How it showed.** The keepers' leader died, and the next job had an agent on its machine. That claimed the store at once, and the job could restore nothing, though the other keeper had every copy.

**Cause, fix and cost.** As in [silent-keepers-are-overrun](silent-keepers-are-overrun.md). A closed port only shortens the wait for the lease, and no longer decides who is a donor.
