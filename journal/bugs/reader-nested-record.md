# reader-nested-record

Script: `libraries/reader-nested-record`. A model that tested the clients and connectors found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: wrong. Rank: 1 by the definition (plain use), but the type is uncommon.
- Promise: O9.
- For users: kedge.open() reads wrong values from a record that holds an array of padded records.
- How it showed: dtype [("layers", aligned [("depth","f8"),("kind","i4")], (3,)), ("id","i8")]. Saved (10,1) (20,2) (30,3); read (10,1) (0,1077149696) (1e-323,0). No error.
- Cause: client/python/kedge/_region.py:100-104 records offsets but no inner record's size, and _reader.py:_record rebuilds it packed, so the stride is 12 and not 16.
- Fix: record the size of a nested record that has trailing padding (still accepting the old spelling at a restore). Read an old description with an array of records as opaque bytes.
