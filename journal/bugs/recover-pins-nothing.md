# recover-pins-nothing

Script: `test/privileged/store/recover-pins-nothing.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (the manual's steps).

**How it showed.** `recover` pins nothing after a whole backup, against operate.md, and the backup's pin is deleted.

**Cause,** by the finder's reading. control/epoch/salvage.go:127.

**Fix.** None has been tried yet, and the script is expected to fail.
