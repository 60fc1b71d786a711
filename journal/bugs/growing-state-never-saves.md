# growing-state-never-saves

Script: `test/privileged/stalls/growing-state-never-saves.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (buffers on small pages).

**How it showed.** A C rank of 4 GB grows by 1 MiB before each plain call. Every call is skipped, often with "the next call will have one", so the job never saves again. No tier is full. The script gets small pages by prctl; by the code, kernels before 6.1 have them by default.

**Cause,** by the finder's reading. A buffer grows by just what is needed, and gets a new ID (internal/node/tier/take.go:166). The agent then touches all of it again within 400 ms, and the rank maps all of it again within `max_stall`. Only saves by value are excused.

**Fix.** None has been tried yet, and the script is expected to fail.
