# mended-copy-deleted

Script: `mended-copy-deleted`. A model that tested the node's data path found it.

**How it showed.** The power failed just after `kedge verify` had mended a node's copy. The node came back with the old file and the new
one, and half of the time deleted the new one. It counted the other as good, so the loss of the second rack lost a saved checkpoint.

**Cause.** The old file's deletion was not synced, and at start-up the last of two random names won, unread.

**Fix.** The deletion is synced. That only narrows the window, since the power can also fail between the new file's rename and the deletion.
So `Disk.Mount` reads every file of a bundle that has several, and keeps the one with the fewest bad chunks. It deletes the others only if
that one is whole. Otherwise it reports damage, and all stay until the mend. Files that 0.3.0 left in pairs are settled in the same way.

**Tests.** The script, `TestMountKeepsTheGoodFileOfAPair` and `TestMountDeletesNeitherOfTwoDamagedFiles`.

**Cost.** An agent that finds a pair reads both files before it joins.
