# Giving up the missed pins also gave up one that was being saved

Script: `test/privileged/copies/waiver-takes-open-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `kedge unpin --missed`, given for an old missed pin, also cancels the debt of a pin that is being saved and has returned `KEDGE_OK`. If a crash cuts that save short, the pin is gone and unlisted, and `drain --wait` gives 0. With one domain the window is a whole drain.

**Cause.** The entry closed every debt, though the status hides those that are open.

**Fix.** The entry names the debts that it closes, and leaves out those that the status hides. Both go by `Attempts.SavingPins`. With no agents, no save can be open.
