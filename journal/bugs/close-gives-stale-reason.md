# A close that fails for an output gives an earlier call's message

A model found it as it ran the lead that such a close succeeds. Its trigger is an ordinary fault.

**How it showed.** The outputs' directory refused a change, or hung. The close failed, rightly, but said "the job has no checkpoint yet".

**Cause.** `kdg_leave_outputs` returned the clerk's code and dropped its text. A time-out had none.

**Fix.** Each way out of it sets the handle's message. It costs nothing.

**Test.** `test/privileged/outputs/close-gives-stale-reason.sh`. Both of its faults failed before the fix.
