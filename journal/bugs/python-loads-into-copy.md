# A load into a named copy goes unnoticed

Script: `test/privileged/bindings/python-loads-into-copy.sh`. A model found it before 0.5.0. Its trigger is a mistake in the program.

**How it showed.** The job ends with 0, and with half of the right sum.

**Cause.** `part = u[mask]` is a new array. Kedge refuses such a copy only if it has no name, since it then dies unread.

**Why no check can be sure.** The control differs only by `u[mask] = part`, which makes no call to Kedge. Both leave `part` alive and equal, and both later save another temporary whose values a step has changed.
To refuse every target that is not saved again would stop the control, and any program that loads through a scratch array for a GPU. Only a comparison with an unbroken run tells them apart, and `kedge rehearse` finds this case.

That was run with a second model, which assigns the copy back and limits its cells to 1. Both loaded the same values into a named copy, and saved the same values from a temporary. Under `strace`, their 12 messages to the agent had the same sizes.

**Built, and undone.** The first save refused an array that lay elsewhere than the one into which that name was loaded. The script's job then failed, as it should. But so did its control's, and the second model's, which are both right.

**Outcome.** The fault itself [stays open](python-copy-is-not-assigned-back.md). The script now shows that `kedge rehearse` finds it and names the array, and calls the corrected program exact.
