# A pin's read-back kept the large job from leaving to its keepers

Script: `read-back-holds-large-job`. A model found it.

**How it showed.** If keepers took over while a durable pin was being read back, the large job stayed for their whole last drain, and then for the read-back.

**Cause.** Keepers gathered only what retention called local, and that went by their own copies, of which there were none yet.

**Fix.** Keepers gather whatever is to be read back while a donor has copies of it.

**Test.** The script.

**Cost.** The keepers need room for it.
