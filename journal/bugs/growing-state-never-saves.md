# A state that grew a little before each call was never saved

Script: `test/privileged/stalls/growing-state-never-saves.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (buffers on small pages).

**How it showed.** A C rank of 4 GB grows by 1 MiB before each plain call. Every call is skipped, often with "the next call will have one", so the job never saves again. No tier is full. The script gets small pages by prctl; by the code, kernels before 6.1 have them by default.

**Cause.** A buffer grows by just what is needed, and gets a new ID (internal/node/tier/take.go:166). The agent then touches all of it again within 400 ms, and the rank maps all of it again within `max_stall`. Only saves by value are excused.

**Fix.** A large buffer that grows by under a sixteenth takes a thirty-second more, if that fits in the memory that Kedge may keep. A state that grows by more than that at every call still needed a new mapping each time, until buffers [kept theirs](../buffers-that-grow.md).

The script depends on the machine's speed, and passed on 0.5.0 in 2 runs of 3. It now runs among the scripts that need a quiet machine.

**Test.** The script, which failed before the fix.

**Cost.** Up to 3% more memory for such a buffer.
