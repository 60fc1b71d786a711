# Python refuses aliases of objects that hold arrays (still open)

Script: review/python-object-aliases. A model that tested the second round of fixes found it.

**How it shows.** A model keeps two objects in a list, and works out from the step which is `old` and which `new`. Its checkpoints of odd steps are refused. Release 0.3.0 gave the exact result.

**Cause.** The guard compares the last words of names, and `levels[0].u` ends as `old.u` does.

**Why it is open.** Comparing whole paths would accept it, but also the model that does `old, new = new, old` at each step and would resume exchanged. At a checkpoint the two have the same variables.
`swap_states_that_a_list_holds` in `client/python/tests/test_guards.py` is that model, and is refused. No fix was built. A refusal loses nothing, and its message gives the way on: protect `lambda: levels[0].u`.
