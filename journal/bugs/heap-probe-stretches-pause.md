# heap-probe-stretches-pause

Script: `test/privileged/bindings/heap-probe-stretches-pause.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A model that calls `mlockall`, with 1 GB in 64 arrays on the heap, pauses 2 s at every call. A copy takes 0.2 s.

**Cause.** Each call allocated and freed four times the size of up to 64 regions, with no bound on the time. After `mlockall`, the kernel fills all those pages.

**Fix.** A call stops probing after 20 ms of its thread's own time, and the next call goes on from there. The last probe can add the time to fill 128 MiB. The wall clock would let a busy machine probe less than an idle one.

**Cost.** In such a program, a region that was freed is found some calls later. A restore still probes all.
