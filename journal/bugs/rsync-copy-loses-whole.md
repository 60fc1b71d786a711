# An inconsistent copy of a store lost its only whole checkpoint

Script: `rsync-copy-loses-whole`. A model that followed up other testers' leads found it.

**How it showed.** A slow second pass of rsync got the manifests of steps 30 and 40, but not all their bundles. Nothing refused the copy, `kedge recover`
left out the whole step 20, and the agents deleted it.

**Cause.** Both the check of a log against its data and `recover` looked only for manifests, so they trusted the log's tombstones.

**Fix.** If a store at a new location has checkpoints that the log does not list, the newest durable one must have all its bundles, or the store is refused. `recover`
then marks each listed checkpoint that lacks a bundle as lost, drops the tombstones, lowers the floor to the newest whole one, and says so.
Only the newest is checked at a claim, since its being whole is what makes the older ones dispensable.

The first version checked at any location, and the simulation caught it: a purge of one file, just while an older checkpoint awaited deletion, made agents
refuse their own store although their nodes could mend it.

**Test.** The script.

**Cost.** Up to 64 listings at a copy's first claim. Such a copy that is put back at the original path is not refused. [The sweep](copy-in-place-loses-whole.md) then keeps its whole checkpoints for `kedge recover`.
