# Diskless spares stood in for a disk, and a power cut lost a saved checkpoint

Script: `saved-on-no-disk`. A model that tested [lent copies](sick-node-gets-rank-killed.md) found it. No release had it.

**How it showed.** A node with a slow disk sent its large bundle to two `--diskless` spares. The checkpoint was called saved while no disk had it, and a power cut lost it.

**Cause.** The leader demanded a synced copy unless every holder was diskless. The owner used to be one of the holders, and with a lent copy it was not.

**Fix.** A commit needs a synced copy whenever the bundle's owner has a disk, whoever holds the copies.

**Test.** The script.

**Cost.** Such a save waits for the slow disk, as it did in release 0.3.0.
