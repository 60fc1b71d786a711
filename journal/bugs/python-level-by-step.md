# A Python function was asked for its array before the program had set its step

Scripts: python-level-by-step, which a model that tested the clients found, and python-level-by-step-unsaved, which is still open. Release 0.3.0 has both.

**How it showed.** A model protected `lambda: levels[step % 2]`, and set `step` from the result of its restore. After an odd step its levels came back exchanged, and it saved that state over the right one.

**Cause.** A restore fills the array that the function returns then. The manual did not say that the step has to be set by then, and now does.

**Fix.** The restore notes the whole numbers that each function's own code names, and that lie well below the restored step. If one of them equals the step of the next checkpoint call, it counts the job's steps.
The function is then asked what it would have returned with that set. If that is another array, the call and all later ones are refused, so the saved work stays, and the error says to probe first.

**Tests.** The first script, which failed before, and `test_refuses_a_run_whose_function_needed_the_step_before_it_was_set`.

**Cost.** Such a function is called three more times at one checkpoint, while its variable has an earlier value. The run up to that checkpoint is wasted.

**What remains.** A run that ends with no checkpoint is not refused. Nor is one whose variable differs from the step that it passes, or is read only by a function that the protected one calls.
No call can do better in time: a right program, whose `step` counts from 0 in each launch, does just the same until its restore has returned. Refusing sooner would refuse it too, and filling the other array would make it wrong.
Reading the code after the restore was tried for another guard, and let wrong programs through (python-swap-by-parity.md).

**Two faults of the fix.** A model that tested it found both. The search took a `numpy.timedelta64` for a whole number, and every restore raised (python-duration-breaks-restore). It now cannot raise.
It also refused a program whose setter keeps the value, to place it once the step is known (python-setter-level-placed-later). Only a value that the restore has placed is now judged.

**One refusal is still wrong.** A setter seems to have placed its value if the function returned that value already, as for a field that is still zero (python-setter-level-still-zero, open).
Leaving such values unjudged was tried and undone: a setter that did fill the wrong level then gave a wrong sum with status 0 (python-unchanged-level-misplaced).

**Closed.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter. The open scripts are ported to `save` and `load`, and pass.
Deleted with what they tested: python-duration-breaks-restore, python-setter-level-placed-later, python-unchanged-level-misplaced.
