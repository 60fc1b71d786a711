# A faster encoder, in the same format

**Problem.** A drain's compression is to run in a burst, so the job waits for it. The encoder gave 190-310 MB/s a core,
against a goal of 1 GB/s at the same ratio. It also lost to plain zstd on some real files, by up to a third.

**Data.** The 154 distinct binary files of over 300 kB under MITgcm's `verification/` (123 MB; MIT licence, by the MITgcm
Developers and Contributors). After tuning, 104 more made from every third of them: byte-swapped, and widened from float32.
Speeds are the best of five for each 2 MiB chunk, with old and new in one process, on shared AMD EPYC VMs.

## Where the time went
With the predictors made cheap, the ocean file's profile was: zstd's match search on the symbols and on the sample 33%,
choosing models and strides 24%, guessing 14%, packing bits 12%.

| Change, in order | Ocean, new over old |
|---|---|
| One loop for each predictor and direction, made by the compiler from one generic function; bits packed and unpacked in passes of their own | 1.3x; decoding 1.3x |
| Symbols as a Zstandard frame of literals only, written by hand around the library's Huffman coder; a quarter of the zstd sample; a full search for the model every fourth block; strides in three rounds | 1.6x |
| Fewer spots for strides, and half of the words for the search for copies | 1.7-1.9x |

On a quiet core that is 690-790 MB/s against 390-440, and on a busy one 320-430 against 220-280. Decoding gives 1,060-1,210
and 620-740. The ocean's ratio fell from 2.096 to 2.084 and the sea ice's from 4.48 to 4.34; the 154 files' rose from 2.437 to 2.452.
Files that are mostly copies or float32 gain less speed: 1.35x over all 154.

## Never worse than zstd
The five files that lost hold copies of whole levels. The encoder judged zstd by pieces of 4 KiB, and no piece holds both a
level and its copy. Now one pass draws pairs of words by their content, so that a copy is drawn wherever its original was.
If a twentieth come again, zstd runs on the whole chunk. None of the 154 is then over 1% worse than zstd.
Six of the untuned 104 still were, by up to 11%: short pieces understate zstd on widened floats. The sample's margin went
from 5% to 20%, and none is left. That last step was tuned on those files.

## Wrong guesses
- Huffman alone for all symbols cost smooth float32 15% (3.67 to 3.11): its symbols do repeat. A trial on 12 kB now decides.
- Eight spots for the first round of strides missed the level of one atmosphere file (1.49 to 1.39). Twelve find it.
- `GOAMD64=v3` changed nothing for the encoder, so bit counts and shifts are not the limit.

## Why it stops short of 1 GB/s
The profile is flat. Loading, finding runs, guessing, packing and the Huffman code alone are half of the time, so with no
search at all this format would reach about 1.4 GB/s on a quiet core and 0.8 on a busy one. More needs vector code and a new format with a
second decoder, for ever. At Halyard's ratios, encoding and checking now cost about 0.1% of the runtime, so the most
that could win is 0.05%. It was not built.
