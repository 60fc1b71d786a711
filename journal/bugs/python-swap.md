# Python arrays came back exchanged

Script: python-swap. A model that reproduced the known bugs wrote it.

**How it showed.** A model protected `u` and `v` and did `u, v = v, u` at each step. A relaunch got each array's values under the other's name.

**Cause.** Kedge saves memory, and a new launch binds the names to it as they were at the start. The only check was that something still referred to each array.

**Fix.** A restore notes which variables, attributes and items of the calling code name which arrays, and a checkpoint looks again. It is refused if names have moved in a ring
through a protected array, or if all of an array's names went to an unprotected one while it got a new name. One moved name is not enough, since that is what a loop's variable does.
Protecting a name again with another array ends its check. Reading a frame's variables leaves a copy of them in the frame before Python 3.13, so the search empties that copy.

**Test.** `client/python/tests/test_guards.py`, and the script.

**Cost.** The search adds up to 5,000 look-ups to the pause, and does not judge what lies beyond them. A program that swaps names and swaps them back by the step's parity after a restore
is right, but looks the same and is refused; functions are its way on. python-aliases.md narrows the guard.
