# Python's first save searches every object for an output's file

Script: `test/privileged/outputs/python-output-pause.sh`. A model found it in 0.5.0, whose promise 6 allowed for it. Its trigger is plain use.

**How it showed.** With 15 million objects that were made after the file was opened, the first save of one number took 981 ms. If a descriptor has no Python file, every save searches.

**Cause.** The program opens the file itself, and Python has no list of its files. Kedge must flush every buffer over the descriptor, or rows are lost.

| Way | Verdict |
|---|---|
| Search the youngest objects first, and remember what was found | Built earlier. It leaves one search for each such file. |
| Remember that a descriptor has no file, until an audit hook sees an `open` | Rejected. A `BufferedWriter` over the program's own raw class raises no event, so its rows would be lost. |
| Catch new files in a callback of the collector | Built, and undone. The script's save fell from 636 ms to 1 ms. But Python runs signal handlers inside such a callback, and drops what they raise. A model that makes many lists missed 71 of 100 signals whose handler raises, as that of Ctrl-C does, and none without the callback. It would not help a program that never collects, either. |
| Stop the search at the bound, and refuse | Rejected. It would stop jobs that 0.5.0 ran. |

**Fix.** [Kedge notes each file as it is made](../no-search-for-buffers.md#python), and refuses a descriptor that it does not know until the program has declared it.

**Test.** The script, which failed before and is unchanged. `client/python/tests/test_flush.py` takes the collector's list away during each save.
