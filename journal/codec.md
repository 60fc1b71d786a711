# Compressing the drain

**Problem.** The last drain and the cold read of each allocation take time in proportion to the bytes stored. On real
ocean restart files zstd gains almost only from land: live values shrink 1.1x to 1.2x. The target was 2.0x on MITgcm's
`global_ocean.90x40x15` pickup file, at about 150 MB/s a core. With 38% zeros, that allows 51.6 bits a live value.

**Choice.** Runs of zeros, a guess from neighbours, and the residual's length entropy-coded with its other bits stored
plain. The low bits of a residual are noise, so byte planes would spend time to gain nothing there; that variant was not
built. The encoder finds word width, byte order, alignment and two strides from samples, and picks one of seven
predictors for each 2,048 words. It tries zstd only if a 128 KiB sample says that zstd could win.

`KEDGE_BENCH_DATA=dir go test ./internal/codec -run - -bench . -benchtime 10x`, one core of a shared 32-core AMD EPYC VM,
load average 2, chunks of 2 MiB. Speeds are ranges over two to four runs. The two files are by the MITgcm Developers and
Contributors (MIT licence), and give the same ratio in both byte orders.

| Data | zstd, fastest level | Chosen | Encode MB/s | Decode MB/s |
|---|---|---|---|---|
| Global ocean | 1.69 | **2.10** | 193-306 | 413-738 |
| Sea ice | 3.52-3.70 | **4.48** | 184-229 | 588-1,119 |
| Smooth float64, 17% land | 1.15 | 1.88 | 167-306 | 293-551 |
| The same with noise | 1.15 | 1.52 | 168-171 | 336-349 |
| Smooth float32 | 1.26 | 3.67 | 92-107 | 156-180 |
| The same with noise | 1.26 | 1.90 | 90-99 | 170-172 |
| Rising int32 | 3.11 | 7.89 | 91-98 | 143-153 |
| Log text | 8.90 | 8.90 | 249-257 | 739-915 |
| Random | 1.00 | 1.00 | 3,400-5,700 | a copy |

The C zstd at level 1 gives 1.77 and 3.84 on the two whole files; the table's is the Go one, by chunk.

**A miss.** The cost is per word, so 4-byte data encodes at about 100 MB/s. The profile is flat: 30% prediction, 13%
choosing models, 9% zstd. It is still five times a node's share of the store (40 GB in 2,000 s).

**Wrong guesses.**
- A float32 was first held in the top half of a float64, on the theory that any order-preserving map would do. That puts
  three fraction bits in the exponent, so straight lines bend: 2.32x on the smooth field. Lining up the two exponent
  fields gave 3.67x.
- At its fastest level the Go zstd leaves literals uncoded when it finds few matches. The symbols of real data are such
  a stream: the ocean gave 1.998x without `WithAllLitEntropyCompression`, and 2.096x with it.

**Reusing unchanged chunks does not pay.** Each file is one checkpoint, so change over time could not be measured on
them. What stays the same in such a model is land, and land is mixed with water at a fine grain. In the ocean file 4 of
971 blocks of 4 KiB are all zero, none of 64 KiB are, and no other block repeats. In the ice file 78 of 180 blocks of
4 KiB are zero and 11 repeat, but its only 2 MiB chunk is live. The zero runs already take that gain, and no checkpoint
has to depend on another.

**Portability.** Guesses use only additions, which Go cannot fuse, and never a NaN result, whose bits differ between
processors. Fixtures in `testdata` pin the format. Only amd64 has run them.
