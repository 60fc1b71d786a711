# A slow notice was taken for none

Script: `test/privileged/launch/slow-notice-kills-leftover.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** With a store that takes 1.5 s to give the notice, a second run kills a process that the finished run had left.

**Cause,** by the finder's reading. launch/poster.go:100-108; launch/runner.go:77.

**Fix.** A start waits for the notice as for any other read of the store.

**Cost.** None.

**Elsewhere.** An heir concludes nothing from its predecessor's end while the notice cannot be read, and a donor relaunches nothing.
