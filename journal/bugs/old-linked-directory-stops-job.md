# A watched job of 0.5.0 whose sets link to an earlier set's directory cannot go on after the upgrade

Script: `test/upgrade/watch/old-linked-directory-stops-job.sh`.

A model found it. The class is PROMISE, and the trigger is plain use: an upgrade. Release 0.5.0 did not have it; a471578c brought it.

Kedge promises that what an earlier release saved still resumes.

The job is restored, but its first new set is called oversized ("it has 3 of r.{step}, and not 2"), and the run ends with 70 having saved nothing.

`borrows` in internal/launch/watched/listing.go now counts the files behind the link, while `resume` in session.go takes the whole shape from the old record, in which the link is one slice.

**Fix.** If a restored set has links, its shape is taken from the files as they have been put back, and not from the record. That costs one more look at the set.
