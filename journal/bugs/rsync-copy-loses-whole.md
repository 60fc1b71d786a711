# An inconsistent copy of a store lost its only whole checkpoint

Script: `leads/rsync-copy-loses-whole`. A model that followed up other testers' leads found it.

**How it showed.** A slow second pass of rsync got the manifests of steps 30 and 40, but not all their bundles. Nothing refused the copy, `kedge recover`
left out the whole step 20, and the agents deleted it.

**Cause.** Both the check of a log against its data and `recover` looked only for manifests, so they trusted the log's tombstones.

**Fix.** If the store has checkpoints that the log does not list, the newest durable one must have all its bundles, or the store is refused. `recover`
then marks each listed checkpoint that lacks a bundle as lost, drops the tombstones, lowers the floor to the newest whole one, and says so.
Only the newest is checked at a claim, since its being whole is what makes the older ones dispensable.

**Test.** The script.

**Cost.** Up to 64 listings at a claim, and only while unlisted checkpoints exist. If a purge takes a file of the newest checkpoint just while an older one
awaits deletion, the next agents wait for `recover` although their nodes could have mended it.
