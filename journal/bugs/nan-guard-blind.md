# Lasting NaNs hid in a moving mask

Script: `test/privileged/copies/nan-guard-blind.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A mask moves between 200 and 210 cells. The array gains 40 lasting NaNs. The status stays OK, and every earlier checkpoint is deleted.

**Cause.** A gain had to pass the mask's worst by a quarter, and the calm point moved up to the new trough.

**Fix.** A rise of over twice the mask's largest is a gain too, which gives the warning and the pin. For smaller ones, retention also keeps the mask's *base*, the last checkpoint at its lowest trough. To hold the calm point itself there, as the finder suggested, would make it months old under a seasonal mask. `TestNaNsThatHideInAMovingMaskLeaveItsBaseBehind` shows it for a single NaN.

**Cost.** The store keeps up to three more checkpoints while masks are above their lowest. `Floats` gains three fields.
