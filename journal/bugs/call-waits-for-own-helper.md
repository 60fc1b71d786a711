# call-waits-for-own-helper

Script: `test/privileged/stalls/call-waits-for-own-helper.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (with `--memory`).

**How it showed.** After its state has grown, a rank's pinned or required call stands still for 30 s beside an idle buffer that fits. It fails if its time-out is shorter.

**Cause,** by the finder's reading. `choose` takes the small buffer, and may not close the large one, which is held (internal/node/tier/take.go:117, 122) until the rank's helper says that it has mapped it (snapshot/prepare.go:96). The helper does no chores during a call (client/c/snapshot/helper.c:89).

**Fix.** None has been tried yet, and the script is expected to fail.
