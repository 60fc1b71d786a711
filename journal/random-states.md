# Random states through the whole data path

The codec, the restore and the links were all rewritten for speed, and [a silent wrong restore](bugs/restore-skips-zeros-at-an-edge.md) passed every suite. A model that had written none of that code wrote a seeded test, `test/lib/random-states.sh`.

A rank's state is a function of the seed, the step and the rank, so no copy is kept to compare with. One C library makes it, and builds what each destination must hold afterwards, with the bytes around and between its elements.
The drivers in C, Fortran and Python only make Kedge's calls. A script starts real agents, and between launches kills them, wipes their disks or flips their bytes.

## What it took to see anything

The first version passed every seed, and also 13 of the first 14 with that bug put back. Each of these was found by that mutant, or from the agents' coverage.

| Blind spot | Change |
|---|---|
| The rank poisoned its memory after it had connected. The agent could fetch the whole shard meanwhile, and it then came in one stretch. | The first state is made before the rank connects. |
| Zeros ended at multiples of 2 MiB in a region. But a region begins at any multiple of 64 bytes in its shard. | Some items keep one word in each page, so that any cut has only zeros on one side. |
| No link took a ring, which needs 32 MiB after compression on one stream. | Some states are dense, and some jobs have all ranks on one node. |
| No copy borrowed the buffers, since idle pages had room. | Diskless jobs may keep one checkpoint, and save five times. |
| A chunk that the codec spoils is stored raw, and a bad one is fetched elsewhere. | The agents' logs must show neither, unless the test did the damage. |

A shard with a file is always fetched whole, so only a third of the seeds have files.

The short forms are `test/e2e/restore/random-states.sh`, and `random-states-of-0.1.sh` to `random-states-of-0.4.sh`. They do not try halos, negative strides, S3, a cap on memory, or a fault during a call.

## The first search

Over 700 jobs showed no wrong byte, hang or crash. Of them, 36 began with an earlier release, 12 used MinIO, 7 had items of up to 400 MB, and 20 had agents built with the race detector.
About 4,000 chunks from the same generator also went straight through `codec.Pack`, before guard pages. The assembly and the portable code gave the same bytes.
