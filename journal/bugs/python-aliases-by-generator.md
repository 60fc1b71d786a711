# Python refused aliases that came from a generator expression

Script: python-aliases-by-generator. A model that tested the third round of fixes to the libraries found it. Release 0.3.0 gave the exact result.

**How it showed.** `old, new = (U[(step + i) % 2] for i in (0, 1))`, with a global `U`, was refused for traded names.

**Cause.** The guard asked which globals the function loads, and a generator, a lambda or a comprehension is code of its own.

**Fix.** The code inside a function counts as the function's.

**Tests.** The script, and `alias_globals_in_a_generator` in `client/python/tests/test_guards.py`. Both failed before. **Cost.** None.

**Since then.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter.
Deleted with what it tested: python-aliases-by-generator.
