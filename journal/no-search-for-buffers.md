# A checkpoint call never searches for buffers

Each call must flush every buffer above an output, or a saved checkpoint lacks its rows. Release 0.6.0 searched for two kinds inside the call, and so broke promise 6.

| Search | Cost |
|---|---|
| The interpreter's objects, [for Python's files](bugs/python-output-pause.md) | 981 ms with 15 million objects |
| All private memory, [for the `ofstream` that owns a `FILE`](bugs/unused-stream-pause.md) | 749 ms with 2 GiB |

Those accounts have the shorter searches that were tried. Each could lose rows. So Kedge now knows a buffer beforehand, or refuses the descriptor until the program has declared it.

## C++
GNU's `ofstream` has a `FILE` that it never uses. So a `FILE` that has been used is surely C's, and an unused one may be either.

| Way | Verdict |
|---|---|
| Refuse only unused streams | The prototype did. It accepts the most programs, but [stopped a job in its second month](bugs/empty-c-stream-strands-job.md), when a new file had no row yet. |
| Refuse every C stream in a process that has C++ file streams, until it is declared | Chosen for `kedge_output_path`. The refusal comes at the first call, and LLVM's library already had that rule. |
| The same for `--output` | Rejected. A program of SCR or VeloC has no handle with which to declare, and Kedge [takes no promise to flush](bugs/false-promise-to-flush.md) such a file. |

So for `--output` only an unused stream is refused. Its way on is `fwide(stream, -1)`, which marks the stream as used, and which only the owner of a `FILE` can call. That refusal can come late: a model with rare rows may meet it first at a resume. It loses nothing.

Whether a process has file streams is read from its libraries' symbols, once for each library that is loaded.
