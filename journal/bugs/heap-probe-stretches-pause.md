# heap-probe-stretches-pause

Script: `test/privileged/bindings/heap-probe-stretches-pause.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A model that calls `mlockall`, with 1 GB in 64 arrays on the heap, pauses 2 s at every call. A copy takes 0.2 s.

**Cause,** by the finder's reading. Each call allocates and frees four times each region's size (client/c/regions/lifetime.c:56), with a bound on their number, but none on their time.

**Fix.** None has been tried yet, and the script is expected to fail.
