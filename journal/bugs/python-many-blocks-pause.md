# python-many-blocks-pause

Script: `test/privileged/bindings/python-many-blocks-pause.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, with many blocks.

**How it showed.** 30,000 moving patches of 8 MB in all pause for 1.6 to 1.9 s, and `status()` reports under 0.2 s.

**Cause.** Each block with a new place took about ten ctypes objects, and the core's clock began only after those were made.

**Fix.** Python packs all fields into one list of numbers and one of texts, which the core unpacks, and tells the core how long that took. The cache of structures is gone.
The script's pause fell to 0.31 s of the thread's time, where the bound is 0.53 s. To leave more room, an array's address is now read as `PyArray_DATA` does, since `array.ctypes` took 0.05 s of that. Six runs on a busy machine then gave 0.20 to 0.27 s.

**Cost.** None is known. Arrays that do not move were not timed against the cache.
