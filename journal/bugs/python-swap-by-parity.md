# Python refuses a program that swaps names back after a restore

Script: python-swap-by-parity. The author of python-swap.md foresaw it, and a model that checked that fix reproduced it.

**How it shows.** A model does `u, v = v, u` at each step, and once more after it has restored an odd step. That gave exact results with 0.3.0. Its checkpoints of odd steps are now refused.

**Cause.** The line that makes the program right runs only in a later launch. In the first, it does all that a program without that line does.

**Why it is open.** The only other choice is to accept both, and the other program then resumes with its arrays exchanged and no error. A refusal loses nothing, and its message gives the way on:
protect `lambda: u` and `lambda: v`, and drop the extra swap. Aliases that move are accepted: see python-aliases.md.

**Looked at again** when the guard learnt to read the calling code (python-object-aliases.md). That does not help here, since both programs carry the names from one step to the next.
Restoring by name would mend the program that lacks the line, and silently exchange the arrays of the one that has it. Accepting any program that assigns the names between its restore and its loop
would be a guess, since the assignment need not depend on the step. So the refusal stays, with an upgrade step.
A leapfrog model has just such an assignment in its first step, `if not info: euler(u, v); u, v = v, u`, and would resume exchanged with no error.

**A fix that was undone.** The guard ran the program's own assignments, from the restore to the loop, on stand-ins for the arrays, and accepted the swap if a new launch would get the right names.
That passed the script. But a model that tested it found two wrong programs that it accepted, and that resumed exchanged with no error:

- python-swap-back-stale-flag: the assignments depend on a variable that has another value in the next launch.
- python-swap-back-wrong-parity: the code does not say whether a relaunch repeats the rest of the step, and for two arrays the two choices allow any parity.

It also still refused a program that swaps back in a function, or restores only after a probe. A wrong answer is worse than this refusal, so it was taken out, and both scripts pass again.

**Closed.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter. The open script is ported to `save` and `load`, and passes.
Deleted with what they tested: python-swap-back-stale-flag, python-swap-back-wrong-parity.
