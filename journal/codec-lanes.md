# Lanes: a format for AVX2

**Problem.** Every snapshot is now compressed and decoded again on the ranks' own cores, and most users' processors have
no AVX-512. There the field format ([codec.md](codec.md), [codec-vectors.md](codec-vectors.md)) encoded at 0.3-0.4 GB/s and
decoded at 0.8-1.2. The target was 1 GB/s each way at the same ratio, and never worse than zstd.

**The measure.** A stored byte also costs about 0.7 ns to encrypt, send, receive and write. So a byte of state costs
`encode + decode + 0.7 / ratio`. At a ratio of 2, 5% of the ratio is worth 0.018 ns, and a pass at 3 GB/s costs 0.33 ns.
Speed therefore decides until the codec nears the speed of memory. After that, the store's rate and a diskless node's memory speak for the ratio.

**Method.** One pinned core of a shared AMD EPYC VM (Zen 5) with a load of 30 to 100 on 32 cores, in the thread's processor
time, with `GODEBUG=cpu.avx512f=off`. Neighbours move the speeds by up to twice, so ranges are over runs. No processor
that really lacks AVX-512 was at hand. Real files are by the MITgcm Developers and Contributors (MIT licence).

## The options, built
The ocean's restart file, little-endian, repeated over 256 MiB so that each chunk comes from memory. Nanoseconds a byte, two alternating runs.

| Option | Ratio | Encode | Decode | With the stored bytes |
|---|---|---|---|---|
| Field, in Go | 2.10 | 2.83, 3.52 | 0.82, 1.19 | 3.98, 5.04 |
| Field with AVX-512, which a port to AVX2 could not beat | 2.10 | 1.28, 1.41 | 0.65, 0.67 | 2.27, 2.42 |
| **Lanes with AVX2** | **1.95** | 0.19, 0.29 | 0.10, 0.16 | **0.65, 0.81** |
| Lanes in Go, for other processors | 1.95 | 1.19, 1.76 | 0.69, 1.03 | 2.24, 3.15 |
| Only dropping land: lanes' bitmaps, and live words as they are | 1.59 | 0.08, 0.16 | 0.05, 0.10 | 0.58, 0.70 |
| No compression | 1 | | | 0.70 |

Dropping land alone is about 0.1 ns cheaper than lanes. But it stores 23% more, loses to zstd (1.69), and does nothing for a model with no land.
It was a few lines around lanes' kernels, and is not kept. Note that lanes only breaks even with no compression in processor time. What it
buys is half of the link's time, the store's and the memory.

## The design
- **No guess looks into its own vector.** Guesses come from a stride or two back, which is 8 words or more. The neighbour's part is
  done afterwards, as integer differences of the residuals, which a running sum undoes in a few shuffles.
- **Eight residuals share a length**, so there is no code for each word. Each lane is its own stream of bits and all lanes
  move in step, so packing needs shifts only. It needs no gather and no `PEXT`, which Zen 2 runs in microcode.
- **Land and signs are bitmaps.** Live words are pushed together by a permute from a table.
- **One body of assembly serves both widths**, through macros. A generator would have added a module and generated files.

Before any of it was written, a model in NumPy gave these ratios, with the true strides and the best choice for every block:

| Guesses | Ocean: a code for each word | Groups of 4 | Of 8 | Of 16 | Smooth float32, groups of 8 |
|---|---|---|---|---|---|
| Neighbours only | 2.046 | 1.962 | 1.942 | 1.890 | 2.35 |
| And one stride back | 2.074 | 1.993 | 1.976 | 1.930 | 2.43 |
| And a line through two strides (**chosen**) | 2.088 | 2.006 | **1.989** | 1.943 | 3.42 |
| And a plane of row and level, and higher orders | 2.089 | 2.007 | 1.990 | 1.944 | 3.52 |

So the loss against field is all in the groups, and none in the guesses. A code for each word would win 0.017 ns a byte,
and counting and writing its Huffman codes took 0.19 ns in field's fastest encoder. It was not built again.

## The result
Best of seven for each 2 MiB chunk, in GB/s. From memory, the ocean encodes at 3.4-5.3 and decodes at 6.2-10.5.

| Data | zstd | Field | Lanes | Encode | Decode |
|---|---|---|---|---|---|
| Ocean, big-endian | 1.69 | 2.08 | **1.97** | 3.3-5.9 | 4.7-9.1 |
| Ocean, little-endian | 1.69 | 2.10 | 1.97 | 2.7-4.5 | 3.7-8.0 |
| Ocean as float32 | 1.74 | 2.36 | 2.10 | 3.7-4.2 | 5.2-6.7 |
| The same, widened again | 3.03 | 3.03 (zstd) | 4.11 | 3.3-5.4 | 4.6-9.2 |
| Sea ice | 3.52 | 4.33 | 3.99 | 3.8-7.2 | 5.8-15.8 |
| The benchmark's ocean | 1.43 | 1.89 | 1.82 | 2.8-4.5 | 4.0-7.2 |
| A ramp with noise and a third land | 1.62 | 2.07 | 2.02 | 2.9-7.0 | 4.6-13.0 |
| Smooth float32 | 1.26 | 3.67 | 3.44 | 1.8-3.3 | 2.0-4.4 |
| Rising int32 | 3.10 | 9.94 | 7.51 | 2.2-3.2 | 2.7-5.8 |
| Structures of three doubles, one of them noise | 1.41 | 1.11 | 1.18 | 2.4-4.8 | 3.6-6.1 |
| Source text | 3.09 | 3.09 (zstd) | 3.09 (zstd) | 0.2 | 0.8-1.0 |
| Random doubles | 1.00 | 1.14-1.16 | raw | 18-28; 13 from memory | |
| Random bytes | 1.00 | raw | raw | 18-35; 13 from memory | |
| Zeros | 5,041 | 5,041 (zstd) | 2,026 | 30-38; 13-16 from memory | 10-18 |

The speeds of raw chunks are for judging them, with no copy. Field now decodes in plain Go, at 0.6 GB/s on the ocean and 0.4 over all files.
That is what a restore of a checkpoint from 0.2.0 gets; its own decoder gave 0.8-1.2, and 1.5-2.5 with AVX-512.

| Set | zstd | Field | Lanes | Files that take zstd | Over 1% worse than zstd | By over 5% of their raw size |
|---|---|---|---|---|---|---|
| The 153 files of over 300 kB in MITgcm's `verification/`, used in tuning | 1.93 | 2.45 | 2.29 | 6 | 24 | 3 |
| Its 18 restart files | 1.80 | 2.13 | 2.00 | 0 | 1 | 1 |
| Its 68 files of float32, made little-endian | 2.39 | 3.45 | 3.14 | 4 | 7 | 0 |
| Those widened, not used in tuning | 4.19 | 4.20 | 5.84 | 2 | 6 | 0 |
| 150 awkward made-up fields, from a new seed: rows from 6 words, scattered land, halos, two fills | 1.85 | 2.24 | 2.06 | 6 | 38 | 21 |

| Restart file | zstd | Field | Lanes |
|---|---|---|---|
| `MLAdjust/input.A4FlxF/pickup` | 1.12 | 1.52 | 1.46 |
| `aim.5l_Equatorial_Channel/input/pickup` | 1.19 | 1.21 | 1.19 |
| `aim.5l_LatLon/input/pickup` | 1.54 | 1.54 | 1.27 |
| `aim.5l_cs/input/pickup` | 1.07 | 1.27 | 1.23 |
| `aim.5l_cs/input/pickup_land` | 2.94 | 2.94 | 3.28 |
| `cfc_example/input/pickup_cd` | 2.34 | 2.88 | 2.76 |
| `global_ocean.90x40x15/input/pickup` | 1.69 | 2.08 | 1.97 |
| `global_ocean.90x40x15/input/pickup_cd` | 1.86 | 2.28 | 2.19 |
| `global_ocean.cs32x15/input.icedyn/pickup_ic` | 8.24 | 10.38 | 8.62 |
| `global_ocean.cs32x15/input.icedyn/pickup_seaice` | 3.52 | 4.33 | 3.99 |
| `global_ocean.cs32x15/input.thsice/pickup_ic` | 8.13 | 10.47 | 9.49 |
| `hs94.cs-32x32x5/input.impIGW/pickup` | 1.35 | 1.62 | 1.57 |
| `hs94.cs-32x32x5/input.impIGW/pickup_nh` | 2.48 | 2.84 | 2.78 |
| `lab_sea/input/pickup` | 3.54 | 4.40 | 3.79 |
| `shelfice_2d_remesh/input/pickup` | 1.64 | 2.44 | 2.34 |
| `tutorial_advection_in_gyre/input/pickup` | 2.03 | 2.46 | 2.33 |
| `tutorial_cfc_offline/input/pickup_ptracers` | 4.52 | 5.72 | 5.43 |
| `tutorial_global_oce_biogeo/input/pickup_cd` | 2.22 | 2.71 | 2.59 |

## Two misses, both chosen
**The ratio is 5-6% lower**, and 9% on float32, where a group's waste is a larger part of a word.

**Lanes is sometimes worse than zstd.** zstd costs 1 to 6 ns a byte, and could never save more than 0.7. So it runs only on text, and where
a sample shows that most words stand three times or more. It never runs on what lanes has already shrunk 16 times. What loses is data that
repeats itself in ways that the samples miss, fields with both zeros and another fill, and structures with a noisy member, which sets every group's length.

## Each change, and wrong guesses
- Bitmaps in Go took 20% of both directions together, and take 5% in assembly.
- Land that is not zero (1e20, NaN) spoiled a group at every coast: 1.35 against field's 1.52. A fill for each chunk gave 1.50.
- A chunk of zeros went through the kernels at 8 GB/s. Comparing a block with itself, one word on, gives 35.
- The search for strides missed the ocean's 90 and 3,600 with 16 spots, and found them only in part with 32. Land looked like a fair guess, since no change
  is closer to a noisy change than another noisy change is. Counting land as a bad guess found both.
- With the right strides the ratio *fell*, from 1.962 to 1.947. Pieces of 64 words misjudged the models, probably since they start at coasts. Two of 128 give 1.971.
  Trying every model on all of every block gives 1.980, and a quarter of the speed.
- Trying two strides back only if one stride back had won cost smooth float32 15% (2.83 against 3.33).
- Judging layouts by the low bits that do not *change* picked words that were turned by a byte: 1.42 for 1.87 on an unaligned field, and 2.5 on rising
  integers. Only low bits that are *zero* count now.
- A sample of single words sent small integers to zstd, which then lost. Pairs of words do not.
- Where land came in runs of a word or two, 9 of 150 made-up fields went to zstd. Spots inland, and the commonest value as the fill, left 5.
- Measuring groups in a pass of their own, and loading the sample for copies before looking at it, gained about 5% of encoding. That is near the noise.

## What is left
Choosing takes about a quarter of the encoder's time: strides, models and the search for copies, in similar parts. The rest is spread over the kernels.
Checking each block while it is still in the cache might save a third of the decoder's time, but would no longer be the path that a restore takes.
There are no kernels for Arm, which runs the Go loops. A fill for each block would help fields that have two.
