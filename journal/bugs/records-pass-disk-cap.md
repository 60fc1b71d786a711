# With a tiny state, commit records took a node's disk over its cap

Scenario: `full-cap`. A model found it while porting that scenario to pins that wait for room.

**How it showed.** Waiting calls fill the last gaps under `--disk`. In 5 runs of 5, some node's files then came to 16 to 70 kB more than its 48 MiB, against promise 7.

**Cause.** The first guess was a race between the sampler and a reused file. A listing showed that the bundles were under the cap, and that nothing counted the rest:
a block for each of 15 commit records, and three small files. The default cap leaves a tenth of the disk, so only a given one is passed.

**Fix.** Bundles leave 4 KiB of a given cap for each of their files, if that is more than a 256th.

**Test.** The script, which fails on 0.5.0.

**Cost.** None unless bundles average under 1 MiB.

**Elsewhere.** A node that keeps the records of checkpoints of which it has no bundle still has only the 256th for those.
