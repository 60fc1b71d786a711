# Python refused aliases of objects that hold arrays

Script: python-object-aliases. A model that tested the second round of fixes found it.

**How it showed.** A model keeps two objects in a list, and works out from the step which is `old` and which `new`. Its checkpoints of odd steps were refused. Release 0.3.0 gave the exact result.

**Cause.** The guard looked only at what the names point to. At a checkpoint, this model has the same variables as one that does `old, new = new, old` at each step, and would resume exchanged.

**Fix.** The two differ in their code, so before it refuses, the guard follows the frame's bytecode on from the checkpoint call. A variable carries nothing into the next step if no path uses it
before it is assigned again, and each such assignment reads a name that still leads to the same array. If only such variables have moved, the checkpoint is taken.
A variable that another function can use never counts, and a test for `None` is no use. This rule only ever accepts, so it refuses no program that worked.

Two simpler rules were dropped. That the variable is dead is not enough, since a generator may do the swap and yield the result. Nor is a lasting name within reach, since the aliases need not come from it.

A model that tested this rule found a wrong program that passed it, python-swap-through-call: `old, new = model.advance(old, new)`, with the checkpoint inside `advance`.
The variables were dead in the caller, but on their way back through the call. So what the statement that is under way has read counts as used, and an assignment may not read any other variable that has come to hold the array.

**Tests.** The script, and the cases `alias_states_*` in `client/python/tests/test_guards.py`, which failed before. Seven wrong programs beside them, from `swap_states_in_a_loop` on, are still refused.

**Cost.** The code is read once, and only where a checkpoint would have been refused. The tests pass on Python 3.9, 3.11 and 3.13.
A program that prints `new.u` after its loop is still refused, rightly: a launch that resumes from the last step would print the other array.

**Since then.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter.
Deleted with what they tested: python-object-aliases, python-swap-through-call.
