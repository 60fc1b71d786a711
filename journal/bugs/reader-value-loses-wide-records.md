# reader-value-loses-wide-records

Script: `test/privileged/bindings/reader-value-loses-wide-records.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `value()` of records with 60 fields gives opaque bytes.

**Cause,** by the finder's reading. client/python/kedge/_reader.py ignores the `/$type` field.

**Fix.** None has been tried yet, and the script is expected to fail.
