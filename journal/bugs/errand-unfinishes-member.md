# An errand made a finished member run again

Script: `test/e2e/ensemble/errand-unfinishes-member.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** After `kedge run --ensemble DIR -- kedge verify`, the ensemble's script ran a finished member once more.

**Cause.** Claiming nodes wrote the member's card anew, without its mark.

**Fix.** An errand leaves the card alone.
