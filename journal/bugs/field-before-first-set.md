# A plot is taken for the first restart set

Script: field-before-first-set. A model that tested the second round of fixes to watched sets found it.

**How it showed.** A program wrote a plot into each step's directory, and crashed before its first restart set. Every launch was given the plot to start from.

**Cause.** 0.3.0 fails in the same way. Before the first whole set, such a program looks just like [a program whose input has other names](input-has-other-names.md) than its sets.

**Fix.** The bug is open. Passing such sets over was tried, and left the other kind of program unprotected. Going back to the input after repeated failures
would discard a long run of that kind for an unrelated fault. The two programs make the same writes until the crash, so Kedge saves the sets of both or of neither,
and once it has saved, promise 4 lets only the user go back. A launch from such a set says how to go back to the input.

**Test.** The script, as an expected failure. `TestOnlyWholeSetsOfGeneratedProgramsAreTrusted` allows a set of plots only while the program has written none of its input's names,
which is when a launch gives that advice.

**Cost.** A program whose input has other names gets that line at each relaunch.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`field-before-first-set`): plots differ from the starting set, so the job ends with 70 and none is saved. `set.{step}/state` leaves them out.
