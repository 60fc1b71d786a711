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

## Two misses
**The ratio is 5-6% lower**, and 9% on float32, where a group's waste is a larger part of a word.

**Lanes was sometimes worse than zstd.** zstd costs 1 to 6 ns a byte, and could never save more than 0.7. So at first it ran only on text, and where
a sample showed that most words stand three times or more. The tables above are of that version. The next section takes the choice back.

## Catching up with zstd
Release 0.2.0 was never over 1% worse than zstd, and the test of copied levels had been relaxed to let lanes pass. Of the 24 files that lost,
18 held copies of their own words, 4 were nearly empty and 2 were constant. Each kind now has a sign, and the test is strict again.

| Kind | Sign | Files mended |
|---|---|---|
| Copies | The same sample of 2,048 pairs as before, but one match is enough. A pass over the chunk then draws pairs by their value, and so counts copies without bias. Above an eighth, zstd runs. | 18 |
| Nearly empty | Lanes keeps under 1/64, and a sample of its own output has under 6.4 bits a byte. | 4 |
| Constant | A chunk that is all fill has no blocks, and takes 11 bytes where it took 1,035. zstd takes 416. | 2 |

What else was tried:
- **Counting matches in the small sample alone.** Files that lose had 1 to 820, and files that win had up to 8, so no limit parts them. By the share of copies,
  the losers have 0.156 or more, and 9 of the 13 winning chunks with a match have under 0.11.
- **zstd over the lanes**, as one more format. It came within 1% of zstd on 10 of the 24. Packed bits hide copies that start at another place in a block:
  an atmosphere's humidity kept 0.175 against zstd's 0.036.
- **zstd on every nearly empty chunk**, as in 0.2.0. It mended the same files, but made an ocean that is 0.6% wet four times slower, and not twice.

The files were chosen again, which gave 155, and the same 24 lost. Times are of the encoder, in the thread's processor time on one pinned core with AVX2. Old and new alternate in one
process, and each chunk counts with its best of nine or more. The change is the median of five such runs under a load of about 90. Single runs differ by 10%, and one on noise by 46%.

| Data | zstd | Ratio before | After | Over 1% worse than zstd | ns a byte before | Change |
|---|---|---|---|---|---|---|
| Ocean, in the cache | 1.69 | 1.97 | 1.97 | | 0.19 | +0.9% |
| Ocean, from memory | 1.69 | 1.96 | 1.96 | | 0.21 | +2.2% |
| Sea ice | 3.52 | 3.99 | 3.99 | | 0.14 | -0.5% |
| The benchmark's ocean | 1.60 | 1.91 | 1.91 | | 0.21 | -1.3% |
| Random bytes | 1.00 | raw | raw | | 0.06 | +0.7% |
| Zeros | 5,041 | 2,026 | 190,650 | | 0.05 | -2.4% |
| The benchmark's ocean, 3% wet | 31.6 | 36.8 | 36.8 | | 0.11 | +15% |
| The same, 0.6% wet | 155 | 169 | 170 | | 0.07 | +90% |
| The 155 files, used in tuning | 1.93 | 2.29 | 2.34 | 24, now **0** | 0.40 | +67% |
| Their 18 restart files | 1.80 | 2.00 | 2.06 | 1, now 0 | 0.22 | +152% |
| The 155 without their first third, cut so after tuning | 1.99 | 2.38 | 2.42 | 27, now **5** | | |
| The 71 of float32, widened, not used in tuning | 4.19 | 5.83 | 5.87 | 4, now 0 | | |

The price falls on the chunks that go through zstd. Those are in 31 files, and it wins in 28. Among the restart files it runs on two atmospheres, at 3 ns a byte, and wins on one.
Nearly empty chunks now pay for samples that they used to skip, and are still quicker than full ones.

A sample cannot promise "never". Four of the five that still lose do so by 4 to 7%, and one keeps 0.071 against 0.041. Structures with a noisy member, and fields
with two fills, have no sign, and were not measured again.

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
