# Python arrays came back exchanged if the caller had names for them

Script: python-swap-in-function. A model that tested the second round of fixes found it. Release 0.3.0 had it too.

**How it showed.** A function protected its two arguments and did `u, v = v, u` at each step. Its caller knew the arrays as `u0` and `v0`. The job resumed with them exchanged and no error.

**Cause.** Since python-aliases.md, any name that stayed with an array made the moving ones pass for aliases. But a function cannot work aliases out from names that it cannot reach.

**Fix.** Each function, module and object in which an array loses a name must itself reach a name that the array keeps. A function reaches its variables, the globals that its code
loads, and what those lead to. An object reaches its attributes. The search no longer enters `sys.modules`, through which anything reaches everything.

A first attempt searched a function's globals as if they were its variables. It was dropped, since an object is followed under one name only, and that name would then differ between a restore and a checkpoint.

**Tests.** The script, and the cases `swap_the_callers_*` and `swap_in_an_object_what_its_maker_names` in `client/python/tests/test_guards.py`.

**Cost.** A right program is refused if its aliases are attributes of an object that does not hold the arrays' own names, or if only a helper that it calls names the arrays. The message gives the way on.

**What remains.** Code that can reach lasting names, and swaps aliases all the same without working them out after a restore, still looks like a right program.

**Since then.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter.
Deleted with what it tested: python-swap-in-function.
