# A sixth warning released the pin of a real blow-up

Script: `test/privileged/copies/nan-sixth-releases-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** After four harmless warnings, a real blow-up begins with two NaNs. A sixth warning releases its pin before they spread.

**Cause.** Five pins could stand, and the one with fewer NaNs gave way. But nothing tells two harmless NaNs from the first two of a blow-up.

**Fix.** A pin gives way only if its NaNs have retreated, or if five stand and earlier ones in the same arrays have gained at least as many. So each array keeps the checkpoint before its first lasting gain, and before each that doubles them. To keep every pin would let a slow creep pin every fourth checkpoint. Two unit tests demanded the bound of five, and now demand a pin for each array.

**Cost.** A job whose arrays gain NaNs at different times gets a pin and a warning for each, until the user unpins them. `BlowUp` gains a field.
