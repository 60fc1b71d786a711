# `kedge recover` pinned nothing after a whole backup

Script: `test/privileged/store/recover-pins-nothing.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (the manual's steps).

**How it showed.** `recover` pins nothing after a whole backup, against operate.md, and the backup's pin is deleted.

**Cause,** by the finder's reading. control/epoch/salvage.go:127.

**Fix.** With no agents running, `kedge recover` always pins every whole checkpoint that it lists.

**Test.** The script, which fails on 0.5.0.

**Cost.** The operator has to unpin what is not needed.

**Elsewhere.** See [What `kedge recover` assumes](../recover-doubts-history.md).
