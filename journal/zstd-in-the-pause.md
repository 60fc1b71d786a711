# zstd in the pause

**Problem.** On the state of FESOM2, which has an unstructured mesh, agents took 2.8 to 3.1 s for a GiB, where MITgcm's takes 1.8 to 2.0. The ranks lent their cores for all of the 0.45 s that they may.
We did not have that state. A model made these decisions, on fields that it made up: 47 levels under each of 30,000 points, with the level as the fastest index, and zeros below an uneven floor.

## Where the time went
These are seconds for a GiB to hash, pack and check, on one Xeon core with AVX2, as the best of 20 passes.

| Field | Packs | Before | In haste |
|---|---|---|---|
| MITgcm's restart file | 2.1 | 0.41 | the same code |
| Temperature, salt, velocities, tendencies, mixing, thickness, ice | 1.8 to 42 | 0.28 to 0.59 | the same code |
| Open water with noisy digits | 1.1 | 0.39 | the same code |
| Half of the points have the same profile | 3.4, either way | **3.55** | 0.57 |
| All have | 145; in haste 22 | 1.07 | 0.49 |
| A mesh of 3,140 points, with its fields' copies from the last step | 1.95, either way | 1.19 | 0.95 |
| Values that were rounded to two decimals | 6.0, either way | 4.44 | 4.42 |

So the lanes do not care about the mesh. Their time is spread over seven kernels and the hash, and none has a fifth of it. The cliff is zstd, which takes eight times as long.
It is tried whenever an eighth of the words are copies, and the columns of a mesh often repeat. But the lanes find a repeated column too, so that try was in vain.

## The rule
A tenth of the state more in the store costs the projected job about 0.45% at its changes of allocation. Sending all of it through zstd holds up each step of a full node by 0.9 s in 300, and by twice that once the loan is over.
So where a burst holds up the job, zstd is tried only if the samples promise a tenth of the chunk's raw size. Its result is guessed as nine tenths of the words that are neither copies nor in runs.

The price is the fifth row: a field that the lanes already shrink tenfold is left at that. Nodes with no disk keep the old rule, since their copies take memory. So does all work that no job waits for.
To drop zstd altogether would lose most of the gain on copied levels and on text, and was not built.

With the mesh of `test/measure/mesh.py` on 28 quiet cores, three turns gave a pause of 570, 560 and 517 ms in 0.7.0, and of 378, 341 and 307 now. The agents took 3.4, 3.3 and 2.9 s for a GiB, and now 2.5, 2.2 and 2.2.
That build also has [the march](a-march.md). The mesh packs 1.84 times, where it packed 1.86.

**What is not shown.** We made that mesh after we had found the cliff. We do not know that FESOM2's state meets this cliff. State that packs less also has more bytes to send, and [open water](an-even-beat.md#other-state-bindings-and-peers) alone took 2.7 s for a GiB.
