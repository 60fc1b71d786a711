# Saves are refused after a Python program asks whether its output is writable

Script: `test/e2e/python/python-asked-writable-refused.sh`. A model found it, as a tester. No release had it.

**How it shows.** The program calls `writable()` on its output while other threads open files. Every later save is refused.

**Cause.** Another thread's half-made buffer passed for one over the output. Kedge [waited for that buffer's call of `tell`](../no-search-for-buffers.md#python), which never came, and refused the output meanwhile.

**Fix.** No buffer is expected over a text file. For any other file, a save that finds the call still due makes the search that the call would have made, and goes on.

To drop the refusal alone would have lost rows: a text file over a stream that cannot seek never calls `tell`. Over a program's own stream, that case was not even refused, and the same search now covers it. `test_flush.py` has each case, with no race.

**Cost.** The one save after such a race may list all of the interpreter's objects, if the output is unbuffered or is a stream of the program's own.
