# A creep of harmless NaNs in one array costs a blow-up in another its pin

Script: `test/privileged/copies/nan-creep-hides-blow-up.sh`.

A model found it, on the real programs. Its class is LOSS, and its trigger is plain use. Release 0.5.0 had it too, and the first fix for such pins missed it.

**Promise.** When an array gains NaNs, Kedge warns and pins the checkpoint before.

**What the user sees.** One array gains a NaN at every other checkpoint, and the first warning is left standing. At step 41 another array, which had none, turns wholly to NaNs. There is no new pin, and only steps 1, 49 and 50 are left.

**Cause.** `Follow` in internal/format/floats/blowup.go begins a new blow-up only after a retreat or three quiet checkpoints. Under a creep, every gain joins the first blow-up, however large it is and in whichever array.

**Fix.** A blow-up that has not quickened for three checkpoints is a creep. A gain in another array, or a larger gain than any before, then begins a new one. To pin at each array's first gain was weighed, but a blow-up that runs through 30 tracers would then fill the store with ruined checkpoints.

**Cost.** `BlowUp` gains two fields.
