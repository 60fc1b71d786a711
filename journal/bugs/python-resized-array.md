# python-resized-array

Script: `libraries/python-resized-array`. A model that tested the clients and connectors found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: wrong. Rank: 1.
- Promise: P3a, C22.
- For users: after a protected NumPy array is resized in place, Kedge saves freed memory, and the restore returns that without an error.
- How it showed: `k.protect("x", x)`, then `x.resize(n, refcheck=False)`, which NumPy's own error advises because Kedge holds a reference. The checkpoint became durable, and the restore gave 1,000 stale values in place of 200,000.
- Cause: client/python/kedge/_region.py:37-47 trusts a memoryview to hold the memory in place, but NumPy does not count exports. The address is read once, and abandoned() (:52) looks only at reference counts.
- Fix: at each checkpoint and restore, compare the address and size of the array and its owners with the recorded ones; protect again or refuse.
