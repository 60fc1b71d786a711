# A heading of two words shifted a table's columns

Script: `test/e2e/topology/aligned-table-shifts-columns.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** A table was lined up with spaces under `Node  IP Address  Rack  Slot`. The slots were read as the racks, and a saved checkpoint was lost with one rack.

**Cause.** The header was cut at every space, and a short line was padded with empty cells.

**Fix.** Every line must have the header's number of cells, and one space does not end a cell of a table that is lined up. [A table is read by its header alone](../reading-tables.md).
