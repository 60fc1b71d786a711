# A plotter that only reads an output makes every checkpoint fail

Script: `test/privileged/outputs/piped-reader-stops-saves.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is plain, though not common: a C model writes its output through its own stream, and starts a live plotter with `popen(..., "w")` and the output's path as an argument.

**Promise:** outputs.md requires only that a pipe into an output is closed at each call. No row goes through this pipe.

**How it shows:** Each checkpoint call fails with "rank 0 writes the output "energy.txt" through a pipe". Nothing is saved, and the job ends with 70.

**Cause:** `is_told_to_write` in client/c/outputs/opened.c takes a child for a writer if its arguments have the path and it has the file open for writing. The child has inherited the rank's own descriptor, since `fopen(path, "a")` does not set `O_CLOEXEC`.

**Regression:** Yes, from 352ffdb6. Release 0.5.0 passes.

**Fix.** Only a child's standard output counts, or a shell's `>PATH`. To compare its other descriptors with the rank's would fail once the rank has closed its own.

**Cost.** A filter that opens the output itself, as `tee -a PATH` does, is not refused. It was not in 0.5.0 either.
