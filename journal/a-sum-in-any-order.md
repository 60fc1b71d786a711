# A sum that no order changes

**Problem.** Ranks compare an array that is the same on all of them by a sum in its description. That sum ran over the stored bytes, so all ranks had to store one order. Python therefore transposed a view in Fortran's order twice in each pause: 0.69 s for 400 MB, against 0.16 s in C's order ([the bug](bugs/python-same-view-pause.md)). Faster transpositions had been tried, and none came near a copy.

**Rule.** Each rank stores its own order. The sum adds a hash of each word of the array, keyed by its index, so memory is read as it lies. A restore on another layout transposes with the moves that blocks use.

## What a word is

All times are of one core, the best of 3 to 7 rounds, on a machine with a load of 60 to 240. Differences of a tenth are noise.

| Option | Outcome |
|---|---|
| Hash each element with its index | This was the first guess, and it is too slow, since a multiplication then serves 1 to 4 bytes. For 400 MiB, elements of 8, 4, 2 and 1 bytes took 70, 133, 348 and 638 ms. The old sum took 71 ms. |
| A product of one key for each axis, with words taken along whichever axis is fastest | Not built. The cells (0, 1) and (1, 0) would get one key, so a transposed array would pass. |
| Let the agent sum the copy in C's order | Not built. The sum is needed before chunks are compressed in place, and would exist in two languages. |
| **Pack elements into words of 8 bytes along one axis, which the shape alone chooses** | Chosen. It keeps one multiplication for 8 bytes. In the other order, a word comes from 2, 4 or 8 streams. |

That axis is the last with 32 cells or more, or else the longest. An array with one long dimension has only one order, and keeps the old sum.

Words from several streams were first interleaved in a scratch row by vector instructions. For float32 that took 42 ms for 200 MiB, and the script failed with 0.19 s against 0.13 s. The likely cause is that memory stands idle while the row is hashed. Two loads and a shift took 25 ms. For single bytes it was the other way round, 34 ms against 63, so only they are interleaved.

## What it costs

A save by value sums as it lists the field, and again as it copies it, to notice a change between the routine's two runs. These are milliseconds for 200 MiB, for the sum alone and with the copy. The old sum took 22 to 28, and 44 to 53.

| Bytes in an element | (n, 1080, 64), C | (n, 1080, 64), Fortran | (n, 3), C | (n, 3), Fortran |
|---|---|---|---|---|
| 1 | 30, 41 | 36, 55 | 70, 81 | 21, 37 |
| 2 | 39, 53 | 35, 48 | 46, 64 | 21, 39 |
| 4 | 27, 39 | 25, 41 | 24, 37 | 21, 36 |
| 8 | 30, 42 | 23, 31 | 21, 31 | 21, 38 |
| 12 | 33, 46 | 27, 39 | 31, 45 | 30, 46 |
| 16 | 24, 38 | 21, 34 | 24, 39 | 20, 37 |

So for elements of 4, 8 and 16 bytes the sum is as fast as before, and the save is faster, since its copy now goes past the cache. For smaller elements the sum alone is up to 1.6 times slower, and 3 times for a narrow table of bytes in C's order. That is a miss.

The view in Fortran's order still took 1.09 times as long as that in C's, because its runs of 6 KB were too short to be copied past the cache. The size of the whole copy now decides that, and the ratio was 0.91 to 1.08 in six rounds.

Ranks of one run must all have the new library, or all an older one, if they share such an array of several dimensions. No restore compares a stored sum with a new one, so old checkpoints are unaffected.
