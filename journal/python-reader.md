# Reading checkpoints from Python

The codec is in Go, and must not be written twice. A Go shared library would write straight into NumPy's memory, but Go's
runtime does not survive a fork, and analysis scripts fork. So each slice runs `kedge read`. Arrays then hold no state, and can
be pickled and used from threads. The price is a process, the manifest and an index for each slice, so a loop over single cells is slow.

The slice comes back as shared memory. `BenchmarkSpeed` in test/reshard reads 2 GiB and touches every page, on a quiet 8-core
VM; medians of five:

| Memory | Python | `kedge export` to tmpfs | To a disk |
|---|---|---|---|
| A memfd that Python made, on small pages | 1,206 ms | 551 ms | 1,563 ms |
| A buffer of the agent's pool, on huge pages, passed back over a socket | 661 ms | 527 ms | 1,354 ms |

The pool also refuses a slice that the machine has no room for. Python copies slices under 32 MiB, since each mapping keeps a
file descriptor.
