# Agents deleted the only whole checkpoint of a backup that was put in the store's place

Script: `copy-in-place-loses-whole`. A model that reviewed the fixes to the store found it.

**How it showed.** A backup had the manifests of steps 30 and 40 without all their bundles, and step 20 whole. It was moved to the store's path, and agents started before
anyone ran `kedge recover`. They deleted step 20.

**Cause.** [The fix for such copies](rsync-copy-loses-whole.md) applies only at a new location, and a sweep followed any tombstone.

**Fix.** A sweep leaves a checkpoint that is older than the newest durable one while no later one has all its files in the store. An event says so, and `kedge recover` lists it again.
Nothing is refused, so nodes that can mend the later one still do, and the next sweep then deletes it.

**Test.** The script.

**Cost.** One manifest and up to 64 listings for each sweep that deletes a checkpoint. While all later checkpoints lack files, an unpin frees no room.
