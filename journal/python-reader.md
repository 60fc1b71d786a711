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

## One process for a loop

That price was larger than it looked. Reading every array of a checkpoint read its index once for each: 49 ms for one of 10,000 small
regions, and 96 ms for one of 60,000. `kedge read` now answers until a second passes with no request, and a slice takes 0.28 ms.

Arrays still hold no state. The module keeps the idle processes, and a request takes one for itself, so threads never share one. A fork or a
changed environment drops them, and so does an interrupt in mid-request, whose answer would otherwise go to the next. After any failure of a used process the request goes
to a new one, so only a fresh reading of the store gives an error. `kedge.open` always reads the store anew.

The process is not Python's child. One that ended by itself could be taken by a script's `os.wait` for one of its own workers.
It also ends after a slice of 32 MiB, which frees that buffer with no more code.

Fetching the neighbours of a small array in one request was the other design, and was not built. It would read chunks that nobody asked for, and
would do nothing for a loop over one array's rows.
