# Every Python save searches the whole heap, and pauses for 1.4 s where 0.5.0 took 1 ms

A model that tried to break [the rules for outputs](../where-saved-rows-are.md) found it, on the real programs. No release had it.

**How it showed.** With 25 million objects, each save of one integer took 1.2 to 1.5 s.

**Cause.** [The fix for a later wrapper](python-later-wrapper-unflushed.md) had dropped the cache.

**Fix.** The cache is back. Python's buffers ask the file below for `writable()` as they are made, so the binding puts its own method of that name on each file that it finds. That, or a new reference to one, starts a new search.

**Test.** `test/privileged/outputs/python-searches-heap-at-each-save.sh` failed before the fix.

**Cost.** The program's file objects gain one attribute.

**Elsewhere.** A first version went by references alone, and so served only text files.
