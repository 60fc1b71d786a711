# One NaN fewer releases the pin of a real blow-up

Script: `test/privileged/copies/nan-one-fewer-releases-pin.sh`.

A model found it, on the real programs. Its class is LOSS, and its trigger is unusual. Release 0.5.0 had it too, and the first fix for such pins missed it.

**Promise.** A newer pin replaces only one whose NaNs went away, or added little to earlier ones in the same arrays.

**What the user sees.** Two harmless warnings stand. A third array then has 0, 500, 499 and 1,000 NaNs at steps 20 to 23. The pin moves from the clean step 20 to the ruined step 22, and step 20 is deleted.

**Cause.** `Follow` in internal/format/floats/blowup.go sets `Retreated` at any fall of the count, however many of the gained NaNs remain. `yielding` then gives that pin to the next gain.

**Fix.** A blow-up notes each array's count from before it. Its pin can go only once the counts have fallen that far.

**Cost.** A mask that moves may leave a few more false alarms standing. `BlowUp` gains two fields.
