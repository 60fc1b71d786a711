# A set-up inside another with the same key is skipped

Script: `test/e2e/set-up/nested-same-key-is-skipped.sh`. A model found it by reading, as it fixed [the hang of such loops](nested-same-key-never-ends.md).

**How it shows.** The two loops share their key, and the outer body names its fields first and runs the inner loop only once. The inner body never ran, and no call failed.

**Cause.** The inner call passes for the outer loop's end, and the outer loop's next call for the start of a new set-up. Those are exactly the calls of a right program that runs two set-ups in turn under one key.

**Fix.** The calls are the same, but their places are not. In C and C++, a macro passes each call's file and line. Its result variable counts too, and is all that Fortran has. A place that ends the set-up which it began is a loop's condition. If another place has ended an earlier set-up of that loop, with that key and no failure, it was inside the loop. The outer loop then ends with an error.

The [earlier rule](second-set-up-refused.md) took any change of place for nesting, and refused a program that begins and ends each set-up with two calls. That program never ends one where it began it. Return addresses would not do, since a compiler copies a loop's condition.

**Test.** The script, which failed before the fix. It has C at `-O2`, and Fortran.

**Cost.** The library exports one more function. A program is refused if it leaves a loop by a call in its body, with no `kedge_cancel`, and then runs the same loop to its end under the same key.

**Left.** [Fortran loops that share their `ierr` too](nested-loops-share-ierr.md), and C loops that share a wrapper and a result variable.
