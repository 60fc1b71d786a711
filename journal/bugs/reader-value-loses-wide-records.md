# The reader gave wide records as opaque bytes

Script: `test/privileged/bindings/reader-value-loses-wide-records.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `value()` of records with 60 fields gives opaque bytes.

**Cause.** client/python/kedge/_reader.py ignores the `/$type` field.

**Fix.** `value()` reads the field that holds the type, as a load does. Indexing still gives opaque bytes, for `.view(dtype)`.

**Test.** The script, which failed before the fix.

**Cost.** None.
