# The reader took padded inner records for packed ones

Script: reader-nested-record. A model that tested the clients and connectors found it.

**How it showed.** `kedge.open` gave wrong values for a record that holds an array of records with padding at their end.

**Cause.** A description lists offsets, but not the size of an inner record.

**Fix.** The reader compares the packed size with the room before the next field. If padding would fit, it gives opaque records, which the user views with the real type.
Adding the size to the description was rejected, since a restore compares descriptions as text, and stored ones would still lack it.

**Test.** The script, which fails on 0.3.0. **Cost.** Such arrays need `.view(dtype)`, and have no fields in xarray.
