# Python refuses a program that swaps names back after a restore (still open)

Script: review/python-swap-by-parity. The author of python-swap.md foresaw it, and a model that checked that fix reproduced it.

**How it shows.** A model does `u, v = v, u` at each step, and once more after it has restored an odd step. That gave exact results with 0.3.0. Its checkpoints of odd steps are now refused.

**Cause.** The line that makes the program right runs only in a later launch. In the first, it does all that a program without that line does.

**Why it is open.** The only other choice is to accept both, and the other program then resumes with its arrays exchanged and no error. A refusal loses nothing, and its message gives the way on:
protect `lambda: u` and `lambda: v`, and drop the extra swap. Aliases that move are accepted: see python-aliases.md.

**Looked at again** when the guard learnt to read the calling code (python-object-aliases.md). That does not help here, since both programs carry the names from one step to the next.
Restoring by name would mend the program that lacks the line, and silently exchange the arrays of the one that has it. Accepting any program that assigns the names between its restore and its loop
would be a guess, since the assignment need not depend on the step. So the refusal stays, with an upgrade step.
A leapfrog model has just such an assignment in its first step, `if not info: euler(u, v); u, v = v, u`, and would resume exchanged with no error.
