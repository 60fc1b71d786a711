# The reader gave zero for a record's floats over land

Script: reader-record-land. A model that tested the clients and connectors found it.

**How it showed.** In a global array of records, the float fields of a cell that no block has read as 0.0, and not as NaN. A mean in xarray then counted those cells.

**Cause.** The reader chose the filling by the kind of the whole type, and a record is no float.

**Fix.** It sets each float of the type to NaN, at any depth.

**Test.** The script. **Cost.** None.
