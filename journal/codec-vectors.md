# Vector code for the codec, in the same format

**Problem.** The goal was 1 GB/s on one core. [codec-speed.md](codec-speed.md) stopped at 750 MB/s on a quiet core, and
judged that more needed a new format. Every drained chunk is now decoded too, so both directions count.

**That judgment was wrong.** Only the decoder is serial. An encoder knows every word, so it can guess eight at once in the
format that exists. A format with eight interleaved lanes would vectorise the decoder's guesses too. But those are 0.3-0.6 ms
of the 2.5-3 ms that a chunk takes in all, each lane would lose sight of the level above at its start, and it would need a second
decoder for ever. It was not built.

So the inner loops (`kernels.go`) have twins in assembly, and a test holds the two to the same bytes. They need AVX-512: leading zeros,
masks and compress have no short AVX2 form. Zen 3 and older, and Arm, run the Go loops, at about the old speed (388-459 MB/s against 425-436).

## Each change
Milliseconds for a 2 MiB chunk of a little-endian ocean field, from profiles of 1,000 chunks on a shared AMD EPYC VM. They repeat to about a fifth.

| Change | Before | After |
|---|---|---|
| Guesses, eight at a time, for coding and for choosing models | 1.29 | 0.25-0.39 |
| Rebuilding with the last word in a vector register; one addition applies both difference and sign | 0.97 | 0.30-0.52 |
| Unpacking by a running sum and two permutes | 0.58 | 0.19 |
| Runs from a bitmap | 0.40 | 0.20 |
| First round of the search for strides | 0.40 | 0.19 |
| Drawing pairs, to find copies | 0.52 | 0.25-0.31 |
| Native doubles are coded where they lie, and bits go straight to the output | 0.34 | under 0.1 |
| Packing with BMI2 | 0.29 | 0.23-0.30 |
| Counting and writing Huffman codes in our own loops, with the library's table | 0.55 | 0.40 |
| Fetching ahead in the first pass (big-endian file) | 0.40 | 0.10 |

On two otherwise idle VMs, in MB/s, best of five for each chunk, old and new in one process:

| File | Ratio | Encode, before | After | Decode, before | After |
|---|---|---|---|---|---|
| MITgcm's global ocean, big-endian | 2.084, unchanged | 490, 795 | 1,210, 1,841 | 744, 1,242 | 1,697, 2,559 |
| The little-endian field | 2.156, unchanged | 497, 636 | 1,266, 1,660 | 897, 1,111 | 2,053, 2,566 |
| Sea ice, 0.7 MB | 4.34 to 4.33 | 563, 584 | 833, 865 | 1,324, 1,492 | 2,923, 3,324 |

The 154 real files gain 1.9 times each way, at a ratio of 2.450 against 2.452. Most are small, float32 or copies, where zstd runs too.

## Judging zstd
On the benchmark's data zstd gives 1.61 and the field coder 2.01, and yet zstd ran on some whole chunks: a sample of 32 KiB with more land than
usual looks good. The estimate is now scaled by live words, from 12 KiB and, in doubt, 64 KiB. The first version lost up to a third to zstd on two
files that shrink 300 times, so zstd always runs when the field coder gives over 64. None of the 154 files, nor of 229 swapped and widened ones, is
then over 1% worse than zstd. The rule was tuned on those files.

Samples for models are now spots of four neighbours, which cost a vector no more than one. Twelve such spots match 32 single words (2.453 against
2.452); 16 single words gave 2.449.

## Workspaces
They were held by weak pointers, to keep no memory while idle. In an agent that made a loop: each collection freed them, and making one again started the
next. Collection, sweeping and page faults took 3,500 samples beside the codec's 8,500 in one profile. They now last ten minutes after their last use.
