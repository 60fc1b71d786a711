# two-racks-one-lossy

Script: `test/privileged/stalls/two-racks-one-lossy.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** At 20% loss, about 10 checkpoints are saved in place of 250, with status OK and enough spares in the healthy rack.

**Cause,** by the finder's reading. With two domains there are no other paths (control/fitness/survey.go:210).

**Fix.** None has been tried yet, and the script is expected to fail.
