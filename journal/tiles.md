# A burst in one pass

**Problem.** Each chunk of 2 MiB was hashed, counted for NaNs, encoded, decoded, hashed again, proven and copied back, as seven passes over 5 MiB of memory.
One core did that in 0.4 ns a byte. With 32 at work, each took 0.9 to 1.4.

**Method.** `KEDGE_BENCH_DATA=DIR GODEBUG=cpu.avx512f=off go test ./internal/format/bundle -run - -bench Burst -cpu 1,32`, on a quiet VM with 32 AMD EPYC (Zen 3) processors.
Each has 512 KiB of its own cache, or shares that with a sibling; the VM does not say. The data is MITgcm's ocean, little-endian, in 192 MiB for each thread. Figures are
picoseconds of a thread's processor time for a byte of state, over three runs. The VMs have no cycle counters, so cycles below assume 3 GHz.

## The roofline
| Limit | How it was found | Alone | 32 at once |
|---|---|---|---|
| Memory, for each byte that crosses it | A hash of the state. That is 115 to 205 GB/s in all. | 45-58 | 157-276 |
| The same for the least that a burst moves: read 1, write 0.5 | | 75 | 235-415 |
| The same for the passes, if no cache helps: 6 | | 300 | 940-1,650 |
| The core: about 220 instructions for 64 bytes, at 4 a cycle | Counted in the kernels | 290 | 570, if two threads share a core |

So the passes were bound by memory on a full node, and by the core when alone. That is why no benchmark of one core had shown the loss.

## The design
The decoder follows the encoder at a distance of about two blocks, and writes to a window of 128 KiB plus the words that guesses look back on. Each tile of 64 KiB
is compared with the chunk, hashed and counted while it is there. The format is the same, and so is every encoded byte.

The check is no weaker than before, for these reasons.
- It is the decoder that a restore uses, and it reads only bytes that are final.
- Its guesses come from the words that it has decoded. Taking them from the chunk would need no window. But a bit that flipped there would then mislead both sides alike.
- The hash is of the *decoded* bytes, and they are also compared with the chunk. So one hash does the work of two.
- The proof hashes the encoded bytes just after they were decoded.

A chunk that zstd wins is checked whole, as before. A worker now takes one chunk of scratch and not two.

## Each change
| | Alone | 32 at once |
|---|---|---|
| Passes, as in 0.4.0 | 404-526 | 882-1,423 |
| Passes, with leaner kernels | 389-500 | 896-1,420 |
| Tiles, decoded into a whole chunk of scratch | | 884-1,168 |
| **Tiles with the window** | 410-448 | **706-758** |
| The same, copied back with non-temporal stores; the rows below have those too | 395-453 | 748-769 |
| Tiles of 16 KiB; of 32 KiB | | 706-828; 703-830 |
| A window that moves every 64 KiB | | 692-768 |
| No fetching of the encoder's next words by the decoder; fetching 128 KiB ahead, not 64 | | 672-744; 713-803 |
| Noise: passes; tiles | | 235-296; 228-316 |

The window is nearly all of the gain. The burst now takes about 1.25 times what the core allows, and noise 1.1 to 1.2 times one read of memory.
Non-temporal stores and the decoder's fetching ahead gained nothing, and were taken out again.

The kernels no longer swap bytes for native words, and measure four groups at once. In the cache, at best, `gather` went from 52 to 27 and `scatter` from 40 to 26.
The whole gained only 3 to 10% alone, where we had expected 15.

**What is left** is flat. Of the tiled burst, gathering is 19%, scattering 13%, hashing 8%, packing and unpacking 7% each, and choosing models about 12%. A third is the check.
A new format would have to drop the step that leaves land out, which is most of the ratio, so none was tried. Reusing the last chunk's strides could save 5%. It would make a chunk's
bytes depend on which worker took it, and was not built.

**The pause's copy** leaves nothing in a cache, and could leave only the last 1% of a shard there. So it keeps its non-temporal stores. To encode straight from
the rank's arrays would save two crossings of memory. But the pause would be twice as long, and promise 6 allows one copy.

## Not compressing on a fast link
0.4.0 left chunks raw where the link was faster than the codec. That choice was tried again with tiles, on the memory-bound job of [the comparison](beside-earlier-releases.md), with three timed checkpoints in each trial.

| | Slowdown, ms | For a checkpoint that goes to the store | Agents' s a GiB | To saved, s | Memory, in states |
|---|---|---|---|---|---|
| Compressed, six trials | 288-365 | 463-528 | 2.8-3.0 | 0.74-0.80 | 3.8 |
| Raw, three | 382-391 | 709-1,229 | 3.1-3.3 | 0.71-0.78 | 7.1 |

Even on loopback, a byte now costs more to send and keep than to compress away. The choice stays out.

That job pays for every crossing of memory, at about 30 ms for each. The pause makes 2 and the burst 1.5 to 2. By our count, encrypting, the kernel's copies, decrypting and the moves
out of the buffers make about 5 more. A diskless node now makes those moves with non-temporal stores, which were not timed by themselves. To pack straight into a
copy's own memory would save one more crossing, but a node with 2.5 states has no room for that until the save has ended.

## What a job gains, and the misses
[The comparison](beside-earlier-releases.md) has three trials of each beside 0.4.0. They include other changes to the links, the disk and diskless nodes.

| | 0.4.0 | With tiles | Goal |
|---|---|---|---|
| Agents' s a GiB, on full nodes with a disk | 2.05-2.19 | 1.70-1.83 | 1.0 |
| A memory-bound job's checkpoint, ms | 448-499 | 377-445 | half |

The first fell by about what the burst alone had gained. The burst is now 0.8 of it, so the goal would leave 0.2 for the link and two writes to the disk. No change to the burst can reach it.
The second counts a trial's first checkpoint three times in ten, and that one now takes the pages for all later copies. Without it, the cost went from 446-485 to 341-410.

SCR 3.1.0 could be built only on a machine with a load of over 100, where steps with no library took 1.5 to 3 times their time. There, with 2 diskless nodes of 2 ranks and 312 MB, a later checkpoint cost Kedge 480 to 660 ms
in three trials, and SCR paused for 815 and 1,693 ms in two. But Kedge's first took 1.9 to 3.0 s, and its idle agents 0.6 to 1.0%. So its runtime lost was 0.65 to 1.39%, and SCR's 0.27 and 0.58%.
That is too noisy to replace the figures in the manual, and nothing shows that the goal of half of SCR's loss is met.
