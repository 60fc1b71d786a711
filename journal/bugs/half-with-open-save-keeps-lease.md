# A half with an open call and no ranks kept the lease

Script: `test/privileged/stalls/half-with-open-save-keeps-lease.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** After an even split, `kedge run` on the other half launches nothing in 75 s. With no open call it takes about 20 s.

**Cause.** An open call counted as a part of the run, though its ranks were dead.

**Fix.** A half is idle if none of its ranks is connected.
