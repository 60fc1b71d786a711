# What a region means, and when a checkpoint is refused

Small programs with ordinary mistakes lost state and exited 0. Two time levels that swapped were saved under each
other's names: the second protect failed as an overlap, and the checkpoint went on. NumPy arrays came back into another
dtype, shape or order. A region protected after the restore was saved as zeros. A file that was never written committed.

## Decisions

- **Overlap is judged at the checkpoint and the restore**, by one sort, and only if a region has moved. The other way,
  to evict whichever name a new region overlaps, would hide a real double protect.
- Trading places opened a hole in deferred mode. `kedge_before_write` did nothing for a name that had moved since the
  call, but that name may now lie on memory that the snapshot knows by another. It now goes by address for such names.
- **A failed protect is remembered by name.** Bindings turn down arrays before the core sees them, so they report that
  through `kedge_refuse`. This also replaced Fortran's own error buffer.
- **One verb leaves things out.** `kedge_unprotect` drops a region, a failed protect, a saved region that was not
  restored, or a path that was asked for. A call for each would have been four things to learn.
- **A left-out region fails the checkpoint, not the restore**, since programs restore a header first and size their
  arrays from it. Restores of one checkpoint add up.
- **An unwritten file is an error that keeps the files.** Deleting them would let a program that writes only the missing
  one commit without the rest. Keeping them would let yesterday's file pass for today's, so asking for a path again
  after a failed call deletes the old file.
- **Descriptions are text**, lines of `key=value`, with one spelling for each meaning. Binary fields would need a codec
  in C, Go and Python. As text the agent only carries them, a mismatch prints itself, and a block's place in a global
  array is a few more keys. An undescribed region encodes as in version 1, so the roots in old manifests hold. The file's
  version still rose to 2, or the last release would have called a described bundle corrupt.
- **Python takes a function**, `lambda: u`, since a closure sees rebinding. Looking in the caller's frame for the array
  would cover plain `k.protect("u", u)` too, but not attributes, lists or helpers, so it was not built.

## Sizes

Names were found by a linear search, and each protect scanned all regions for overlap. With a hash table, a restore of
65,536 regions in reversed order takes 0.3 s of CPU.

The index's limit of 64 MiB was less than one legal rank: 65,000 files with names of 1,020 bytes take 68 MB. No limit
covers 192 such ranks, which need 13 GB, and a limit for each rank would have refused programs that work. So the limit
is 1 GiB, and a node that would pass it is refused at admission, by cause.

## Untouched pages

`MADV_HUGEPAGE` and `MADV_COLLAPSE` each turn a block with one touched page into 2 MiB. The advice is gone, and a block is
collapsed only if `/proc/self/pagemap` shows every page present and exclusive. `mincore` would not do: once a snapshot
has read an untouched page, it maps the page of zeros and counts as resident. A 256 MiB array with one page touched in
each block now stays under 1 MiB. The price: an array that is protected before its first write no longer gets huge pages for
nothing, so `auto` copies until the first checkpoint's collapse is done.

## Time against the number of regions

One rank with regions of 8 KiB, or of 64 bytes through VeloC, on a local cluster of two nodes. One run each on a loaded machine, in ms:

| | Regions | Protect | First call | Restore |
|---|---|---|---|---|
| C | 4,096; 65,536 | 9; 121 | 32; 486 | 38; 726 |
| C, blocks, restored on another layout | 4,096; 65,536 | 8; 145 | 40; 391 | 81; 1,525 |
| VeloC, with linear searches | 2,000; 32,000 | 8; 519 | 53; 278 | 36; 8,801 |
| VeloC, with sorted lists | 2,000; 32,000 | 16; 33 | 59; 280 | 19; 303 |

The core was linear already. VeloC's search began where a name had been last time, which fails once a restart has sorted the list by address.
