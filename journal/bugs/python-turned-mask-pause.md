# A turned view of bytes takes dozens of copies' time to save

Script: `test/privileged/bindings/python-turned-mask-pause.sh`. A model found it, as a tester.

**How it shows.** A plain save of 768 MiB of bytes took 3.0 s of the rank's processor with two axes swapped, and 1.2 s with the last reversed. A copy took 0.08 s.

**Cause.** Only elements of 4 and 8 bytes were moved inline, so each byte cost a call of `memcpy`.

**Fix.** Elements of 1 and 2 bytes are inlined too, and are transposed or reversed a word at a time. The two saves now take 0.31 s and 0.22 s, measured once each at a load of 70. `test_values.py` checks the values, with sides that leave part of a tile.

**Cost.** None. Such a view still costs three or four copies, so it passes the bound of promise 6 from about 2 GB a rank. One whose swapped axes are shorter than a tile of 32, as in the shape (N, 2, 2), gains only the inlining.
