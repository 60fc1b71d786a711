# python-aliases-by-generator

Script: `review/python-aliases-by-generator`. A model that tested the third round of fixes to the libraries found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: promise. Rank: 3.
- Promise: C22, and docs/integrate.md:158 (aliases are accepted if the function reaches names that the arrays keep).
- For users: Python refuses the checkpoints of a function that works `old` and `new` out from global arrays only inside a generator expression; protect functions instead.
- In 0.3.0: no
- How it showed: `old, new = (U[(step + i) % 2] for i in (0, 1))` got "traded names" at step 5. 0.3.0 and CONTROL=1 end with the exact result. By the code, lambdas and (before Python 3.12) comprehensions do the same.
- Cause: client/python/kedge/_names.py, `_globals_used` (2268610), does not look in nested code objects.
- Fix: (not tested) make its body

      own = frozenset(i.argval for i in dis.get_instructions(code) if i.opname == "LOAD_GLOBAL")
      return own.union(*(_globals_used(c) for c in code.co_consts if isinstance(c, types.CodeType)))
