# A store that is far over its quota takes no unpin

Script: `test/e2e/s3/s3-quota-bars-unpin.sh`.

**Found by** a model, from a limit in the manual. Release 0.5.0 has it too.

**How it shows.** MinIO let three pins of 18 MB into a bucket of 30 MB. An unpin then failed with 9, and advised to unpin. In a directory whose quota other files had overrun, so did a reset, and `kedge run` stopped with 75.
`kedge export` worked in both, and the directory's job resumed once there was room.

**Cause.** Every change needs a log entry, and the reserve frees only 256 KiB.

**Fix.** None, and the script is expected to fail. The first option below was built and undone, and the others were weighed.

In that build, an unpin with no agents whose entry found no room deleted the checkpoint's bundles, and tried the entry again for 40 s. The script passed. With a quota of 12 MB, one pin did not free enough: the command failed with 9, and left the checkpoint pinned and lost. So a refusal that loses nothing became a failed command that destroys a pin.

| Option | Why not |
|---|---|
| Delete first, and log afterwards | Promise 11 forbids it. With no claim, agents that cannot renew their lease may be alive, and restoring that checkpoint. |
| A reserve as large as the overshoot | That is all that can be written between two of MinIO's scans, and has no bound. |
| Let a deletion stand for the entry | Deletions are not exclusive, so they fence nobody. |

**A second look.** Only a deletion gets through such a bucket, and no deletion can stand for an unpin, or a purge would unpin too. So the script still fails.
But the user may delete the pin's bundles by hand. That was run once on MinIO: the unpin then succeeded, as soon as the server had counted again, and the other two pins stayed durable. The failed unpin now names that way.

**A third look.** That only a deletion gets through was wrong. On a MinIO bucket of 30 MB with a quota of 24, a write of no bytes and a copy were refused. But it took a tag on an object, and the exclusive end of an upload whose part had been sent while there was room. Each gives a design, and neither was built beyond that trial.

| Design | Why not |
|---|---|
| Send the next log entry ahead, as an unfinished upload, and end it for the unpin | It keeps promise 11. But parts under 5 MiB cannot be joined, so each pin needs an entry of its own, sent anew after every real entry. MinIO deletes unfinished uploads after a day by default, and a directory has no such thing. |
| A tag on the newest entry stands for the tombstone | A purge cannot forge it, as it can a deletion. But a tag is not exclusive, so it fences nobody. It needs a right that the job's keys may lack, every reader of the log must ask for it, and a backup leaves it out. |

Both rest on what one server happens not to count. So the script still fails.
