# A plot is taken for the first restart set

Script: review/field-before-first-set. A model that tested the second round of fixes to watched sets found it.

**How it showed.** A program wrote a plot into each step's directory, and crashed before its first restart set. Every launch was given the plot to start from.

**Cause.** Before the first whole set, that looks just like [a program whose input has other names](input-has-other-names.md) than its sets.

**Fix.** The bug is open. Passing such sets over was tried, and left the other kind of program unprotected. Going back to the input after repeated failures
would discard a long run of that kind for an unrelated fault. A launch from such a set now says that `kedge reset` goes back to the input.

**Test.** The script, as an expected failure.

**Cost.** A program whose input has other names gets that line at each relaunch.
