# A call waited 30 s for its own helper thread

Script: `test/privileged/stalls/call-waits-for-own-helper.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (with `--memory`).

**How it showed.** After its state has grown, a rank's pinned or required call stands still for 30 s beside an idle buffer that fits. It fails if its time-out is shorter.

**Cause.** `choose` takes the small buffer, and may not close the large one, which is held (internal/node/tier/take.go:117, 122) until the rank's helper says that it has mapped it (snapshot/prepare.go:96). The helper does no chores during a call (client/c/snapshot/helper.c:89).

**Fix.** A rank gets a buffer that fits before one that must grow. Its helper also maps held buffers during a call, so a hold ends whichever rank needs its room.
To end the holds as the call arrives was not built. The helper might then touch a buffer that had been cut short, which kills it on kernels before 5.14.
A held buffer cannot be shrunk either, so under a tight cap a call now waits for the end of that hold (`TestAHeldBufferNeverCostsACall`).

**Test.** The script, which failed before the fix.

**Cost.** A call that comes while new buffers are being mapped may wait for the mapping of one chunk at each of its own. That is reasoned, not measured.
