# Python refused aliases that moved

Script: python-aliases. A model that checked the fixes of the client libraries found it.

**How it showed.** A model updated two protected arrays in place, and chose by the step's parity which was `old` and which `new`. Its checkpoint was refused for traded names,
though it had worked with 0.3.0. So were views of time levels, a solver's pointers to a work array, a list that was reordered, and a variable that was used again.

**Cause.** The guard of python-swap.md took any ring of moved names for a trade, whatever other names the arrays kept.

**Fix.** An array that keeps a name is accepted, and so is one that has gained the name of its region. It is still refused if the name that it lost is its region's.
Names are compared by their last word, since `old.u` keeps its array when the objects `old` and `new` trade names.

**Test.** `test_accepts_aliases_that_move` in `client/python/tests/test_guards.py`, and the script.

**Cost.** A program that swaps aliases at each step, and does not work them out from the step after a restore, is wrong and is no longer refused if its arrays also keep other names.
At a checkpoint its variables are just as those of the right program. python-swap-in-function.md narrows which names count.
