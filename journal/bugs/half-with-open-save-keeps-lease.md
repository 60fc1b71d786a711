# half-with-open-save-keeps-lease

Script: `test/privileged/stalls/half-with-open-save-keeps-lease.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** After an even split, `kedge run` on the other half launches nothing in 75 s. With no open call it takes about 20 s.

**Cause,** by the finder's reading. An open call counts as a part of the run, though its ranks are dead (control/coordinator/storelog/lease.go:53).

**Fix.** None has been tried yet, and the script is expected to fail.
