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

## Python
Kedge notes each file object as it is made, when it is among the collector's youngest objects. A save flushes the ones that it has noted.

| A new file | How Kedge hears of it |
|---|---|
| One that is opened, by name or on a descriptor | The audit event `open` comes while the `FileIO` is being made. |
| A buffer or text file over a known one | It asks the file below whether it is writable, and Kedge has put its own method there. |
| One over [the program's own stream](bugs/python-tee-loses-rows.md) | It asks that stream, and Kedge has wrapped the method in its class. |
| A compressor | It asks nothing, so Kedge replaces `__new__` of the base class of all four. Release 0.6.0 saw it by a count of references. |
| One that is older than the client | One search, as soon as the job has an output. A search at the load, and only if an output was open then, [missed some](bugs/older-python-file-loses-rows.md). |

A collection can age the file before Kedge looks. So it lists the youngest generation, then the next, and then all objects, until it has the very file that it has heard of. The tests set the collector's thresholds to 1 and to 0 for that.

| The new file | How Kedge knows that it has that one |
|---|---|
| A text file | It holds the file that it is asking, and is not yet ready. |
| A buffer | It holds nothing when it asks. But it next calls `tell` on the file below, which it holds by then, and Kedge answers that one call. If [that call never comes](bugs/python-asked-writable-refused.md), the next save searches as far as the mark. |
| A `FileIO` | It is new, is for writing, and has no name yet. Another thread's may pass for it, and that thread then searches on. At worst the descriptor has no known file, and is refused. On a descriptor that has one, Kedge takes no such sign. |

A search that finds nothing, as when the program itself calls `writable`, ends at a mark: an object that Kedge made before its last whole search. Nothing newer is in an older generation than the mark.

Release 0.7.0 stopped at any new file, and searched all objects only if the collector's counts had risen since any earlier look. That [lost rows](bugs/python-file-subclass-loses-rows.md) in [two ways](bugs/python-threads-lose-rows.md). The counts are no proof in any case: they rise at a collection's end, and other threads run during its finalizers. A callback of the collector would run Python code in every collection, and could swallow an interrupt. A search of all objects at each opening of an output would cost a model that reopens its file for each row a second a row, with 15 million objects.

With the collector off, every object is young, and each `open` would list them all. After such a listing Kedge calls `gc.freeze` and `gc.unfreeze`, which move them to the oldest generation in constant time.

A descriptor with no known file may have a buffer that Kedge has missed, so it is refused until `output_flushed` is called. That also stops a right program that uses `os.write`.

| Another way | Why not |
|---|---|
| Replace `builtins.open` | It misses `io.FileIO`, and any module that took the function earlier. |
| Follow only files whose names are an output's | A link or a descriptor has another name, and a file of `--output` has no declaration. |

Nothing is installed until the job has an output. After that, every file that the program opens for writing costs a look at the young objects.

That look first took 2.5 ms, and the first version had a bug. It filtered the objects through `itertools.tee`, which is itself among the youngest, and so stored itself. That cycle kept up to 57 objects alive until the next collection. A file that the program had let go of stayed open, and another thread that was building a tuple got a `SystemError`. A timing with the collector off showed it, and two tests now guard it. With no `tee`, and a look at the newest 32 objects first, an `open` and `close` take about 50 µs in place of 9, with ten million objects as with one.
