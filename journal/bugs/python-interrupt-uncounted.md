# python-interrupt-uncounted

Script: `test/privileged/bindings/python-interrupt-uncounted.sh`. A model listed it as a lead, and another showed it on the real programs.

**How it showed.** After one rank had caught a `KeyboardInterrupt` from `save`, the next checkpoint was skipped, since the ranks disagreed on its step.

**Cause.** Only an `Exception` during the listing counted as a call.

**Fix.** Any exception there does. One that comes in the few instructions before or after the listing still does not, and the leader then refuses to pair the steps. It costs nothing.
