# An allocatable component went unnoticed in all but the first record

Script: libraries/fortran-later-record. A model that tested the clients and connectors found it.

**How it showed.** An array of tiles was protected whole, and its first tile was land, with no field allocated. The checkpoint became durable without any field, and the restore left stale addresses in the tiles.

**Cause.** The guard of fortran-allocatable.md searched only the first record.

**Fix.** A required call searches every record. So does any other call, up to 8 MiB of records in all. Beyond that it takes evenly spaced pieces, and other pieces at the next call, since promise 6 leaves no time to read them all.

**Test.** The script, which failed before.

**Cost.** A few milliseconds of the pause, and one more read of the records in a required call. Records under 64 bytes cannot hold an array and cost nothing.
If very few records of a large array have a component, some plain checkpoints may be saved before one is refused.

**A false refusal.** A model that tested this fix found review/fortran-unused-records: the unused end of a buffer of plain records held descriptors that an earlier allocation had left.
A descriptor in a later record now counts only if it lies within that record, and the first record and 16 on each side have a descriptor or a null address in the same place.
Leftovers that line up with the records, beside records that are zero there, are still refused. Setting the unused records is the way on.
