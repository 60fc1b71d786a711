# Lists of numbers hid a swap from Python's guard

Script: python-swap-behind-lists. A model that tested the clients and connectors found it.

**How it showed.** A model swapped `model.u, model.v`, and kept five lists of 1,000 diagnostics. The checkpoint was accepted, and the arrays came back exchanged.

**Cause.** The search of python-swap.md stopped after 5,000 values, wherever it had spent them, and after 1,000 variables of a module or attributes of an object.

**Fix.** The restore, which no promise limits, looks at 200,000 values, and notes what leads to the protected arrays and to others of their size. A checkpoint always follows those leads, and reads all variables.
Its budget applies only to the rest. Not counting plain numbers was rejected, since lists of tuples or of NumPy scalars would still use the budget up.

The same tester saw that the search did not enter classes or arrays of objects, which it now does.

**Tests.** The script, which failed before, and three cases from `swap_behind_diagnostics` on in `client/python/tests/test_guards.py`.

**Cost.** A restore may take some tenths of a second longer. Items after the first 1,000 of a list or a dictionary are still not seen.

**A long pause.** A model that tested this fix found python-trails-stretch-pause: growing lists of arrays of the protected size were leads, and a call read them all, for 2.7 s.
Only what holds a protected array is now a lead, and the leads have a budget too.

That lost sight of a scratch array in another object, as a model that tested it found: python-scratch-behind-lists. A checkpoint now first looks up every name that was noted, by its keys,
so nothing that the program has added since can hide one. `swap_with_a_scratch_array_behind_trails` shows it too. That also cures python-swap-behind-tiles, where the leads used their budget up.

**Since then.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter.
Deleted with what they tested: python-scratch-behind-lists, python-swap-behind-lists, python-swap-behind-tiles, python-trails-stretch-pause.
