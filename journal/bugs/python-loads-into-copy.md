# A load into a named copy goes unnoticed

Script: `test/privileged/bindings/python-loads-into-copy.sh`. A model found it before 0.5.0. Its trigger is a mistake in the program.

**How it showed.** The job ends with 0, and with half of the right sum.

**Cause.** `part = u[mask]` is a new array. Kedge refuses such a copy only if it has no name, since it then dies unread.

**Why no check can be sure.** The control differs only by `u[mask] = part`, which makes no call to Kedge. Both leave `part` alive and equal, and both later save another temporary whose values a step has changed.
To refuse every target that is not saved again would stop the control, and any program that loads through a scratch array for a GPU. Only a comparison with an unbroken run tells them apart, and `kedge rehearse` finds this case.

**Open.** The script is expected to fail.
