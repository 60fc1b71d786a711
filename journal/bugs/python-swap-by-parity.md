# Python refused a program that swaps names back after a restore

Scripts: review/python-swap-by-parity, and review/python-swap-back-in-method for what is still open. The author of python-swap.md foresaw it, and a model that checked that fix reproduced it.

**How it shows.** A model does `u, v = v, u` at each step, and once more after it has restored an odd step. That gave exact results with 0.3.0. Its checkpoints of odd steps came to be refused.

**Cause.** The line that makes the program right runs only in a later launch. In the first, it does all that a program without that line does.

**Fix.** Before it refuses, the guard works out what a launch that restores this step would do. It runs the program's own assignments, from the restore to the loop, on stand-ins for the arrays.
The checkpoint is taken if they give the arrays the names that they have now, or will have at the end of the step, and other names for the next step. No other code of the program runs,
and whatever cannot be worked out leads to the refusal as before. The source is read at the restore, so the pause waits for no file.

| Rejected | Why |
|---|---|
| Accept every swap. | A program without that line resumes with its arrays exchanged, and no error. |
| Restore by name. | It mends that program, and silently exchanges the arrays of this one. |
| Accept any program that assigns the names after its restore. | A leapfrog model does so in its first step, `if not info: euler(u, v); u, v = v, u`. |

**Tests.** The script, which failed before, and `client/python/tests/test_relaunch.py`, which has five right programs and ten wrong ones.

**Cost.** A restore parses the file that calls it.

**What remains.** A program is still refused if it swaps back inside a function that it calls, goes by a counter in a protected array, restores in a function that has returned, or has no source file.
The refusal loses nothing, and its message gives the way on: protect `lambda: u` and `lambda: v`, and drop the extra swap.
