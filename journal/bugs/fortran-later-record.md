# An allocatable component went unnoticed in all but the first record

Script: fortran-later-record. A model that tested the clients and connectors found it.

**How it showed.** An array of tiles was protected whole, and its first tile was land, with no field allocated. The checkpoint became durable without any field, and the restore left stale addresses in the tiles.

**Cause.** The guard of fortran-allocatable.md searched only the first record.

**Fix.** A required call searches every record. So does any other call, up to 8 MiB of records in all. Beyond that it takes evenly spaced pieces, and other pieces at the next call, since promise 6 leaves no time to read them all.

**Test.** The script, which failed before.

**Cost.** A few milliseconds of the pause, and one more read of the records in a required call. Records under 64 bytes cannot hold an array and cost nothing.
If very few records of a large array have a component, some plain checkpoints may be saved before one is refused.

**A false refusal.** A model that tested this fix found fortran-unused-records: the unused end of a buffer of plain records held descriptors that an earlier allocation had left.
A descriptor in a later record is now passed over if it, or another in that record or the next on either side, lies across the end of a record, as no component can.
Leftovers that line up with the records, or lie far apart, are still refused: fortran-leftovers-line-up is open. Its bytes are those of a type with a pointer that the first records have not set. Setting the unused records is the way on.

The first rule asked the neighbouring records and the first for a descriptor or a null address in the same place. A model that tested it found fortran-empty-first-record:
an array of no elements is neither, so it hid all the others, and the checkpoint lacked them. A pointer that was never set would have done the same.

**Closed.** A derived type no longer compiles (../state-by-value.md), so the search has gone. That closes fortran-leftovers-line-up. The other three scripts tested only the search, and TestFortranRefusesExpressionsAndDerivedTypes takes their place.
