# Thousands of small regions

**Problem.** A mesh in blocks protects thousands of arrays. One C rank with 192 MiB in equal regions from `malloc` showed what each costs. These are milliseconds of the rank's own
processor time, with `KEDGE_SNAPSHOT=copy`, on a busy AMD EPYC (Zen 5) VM. A pause is the range of the last six of eight checkpoints, and a restore is a single one.

| Regions | Pause before | After | Restore before | After |
|---|---|---|---|---|
| 3 | 9-15 | | 15 | |
| 3,000 | 15-22 | 12-16 | 121 | 29 |
| 50,000 | 46-67 | 18-24 | 373 | 302 |

The time to saved did not grow with the regions. A profile showed three causes. The first two were changed together.

- A pause asked the kernel twice for each region whether it was still mapped. It now asks about the 128 KiB around a small region, and remembers the answer for
  the next, within one check or one chunk. A region at the edge of its mapping costs one call more.
- Regions under 64 KiB went through `memcpy`, which reads the buffer's lines before it writes them. They are now streamed from 1 KiB, with one fence for each chunk.
- A restore probes the allocator for every region, to find one that was freed. At 64 KiB each probe grew the heap and shrank it again. Neighbours of one size now share a probe.

The first checkpoint and a restore still try one byte of each region through the kernel, to refuse a device's memory with an error. That is probably most of the 2 and 6 microseconds
that they take for a region. It grows no faster than the regions, so it stays.
