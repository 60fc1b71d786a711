# Built-in checks of restart files

`--watch` calls a set whole if it has the sizes of the last one. OpenFOAM's and Veros's sizes vary, so each needed a script for `--check`.
Their formats record where a file ends, so `internal/launch/complete` reads that.

## What each check proves

| Check | Whole means | Checked against |
|---|---|---|
| `hdf5` | The superblock's flags say that the file was closed, and the file reaches the superblock's end address. | The library's own test for truncation, and real files with superblocks 0 to 3 |
| `netcdf` | The file has every variable and every counted record, and nothing after the last counted record. NetCDF-4 goes to `hdf5`. | The grammar of CDF-1, 2 and 5, and real files |
| `openfoam` | The file ends with the line of stars, and a gzip file passes its checksum. A collated file has a whole block for each rank. | Real files of icoFoam 1912. The format has no specification. |

The test writes files with h5py, netCDF4 and icoFoam, and cuts each at every length: 21 HDF5 files (62,752 cuts), 92 NetCDF files (47,020 cuts),
and 34 of OpenFOAM. No cut passes. Nor do 42 copies that were taken while the writer had the file open.

## Simpler checks that are wrong

- **Opening the HDF5 file.** The end address is only as new as the last flush, so a file that was left after a flush reaches it. Only the flags tell,
  and the library sets them in every version of the superblock.
- **A classic NetCDF file that is long enough.** The count of records is written at a sync or a close. A writer that was killed leaves a count of 0,
  which any length satisfies. So a file that is longer than its count allows fails too.
- **Trusting `vsize`.** It is wrong from 4 GiB up, and is padded even where a single record variable is not. Sizes come from the dimensions.
- **The trailer in a collated file.** The design's script looked for the stars. In a collated file they end rank 0's block, so a whole file lacks them at
  its end, and one that is cut after rank 0 has them. The check follows the blocks' lengths. The solver puts their number in the header and
  `decomposePar` does not, so the directory's name, `processorsN` or `processorsN_A-B`, comes first.

## Cost

A check reads the header, and seeks over the rest. Only a gzip file is read to its end, through a 16 KiB buffer. A classic header may have 256 MiB and
2^20 dimensions, of which only the lengths are kept. Sums stop at the largest integer. Sixteen wild headers on a sparse file of a petabyte are each
refused within 128 KiB.

## What they cannot see

- A file that is missing from the set.
- Classic NetCDF has no mark of being closed, and in fill mode the library gives a file with no records its whole length when the definitions end.
  If the program abandons such a file and goes on, it passes.
- Holes, and wrong values.
- Other releases of OpenFOAM were not run. If one ends its files otherwise, the check refuses them, which is the safe side.

## A lost write that added up
CI once passed a checkpoint of GROMACS's modular simulator that lacked 512 bytes. The gap began within the count of its velocities, and a random byte made that 27 in place of 36, which fitted what was left. That would come in about one run of 128.
The count must now be the number of atoms. All 256 values were then tried for the last byte of each word in the files' last 4,000 bytes. One other place passes, with a byte that the files did not have there. The format has no checksum, so the check cannot be perfect.
