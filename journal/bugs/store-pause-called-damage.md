# One pause of the store was reported as corruption of a whole file

Script: `test/privileged/damage/store-pause-called-damage.sh`.

**Found by** a model that tested the system.

**Class:** WRONG. The trigger is ordinary: the store pauses for a little longer than `--restore-wait` while Kedge reads a file back.

**Promise:** Promise 2 says that Kedge stops calling a checkpoint durable if it finds a file missing or damaged, and `kedge verify` is to report real damage.

**How it shows:** `kedge verify` says that intact files are corrupt, and that the checkpoint was damaged and is mended. The events report damage, and the files are written again. Under random faults, the same error had a durable pin listed as merely saved.

**Cause:** `CheckStore` in internal/node/restore/check.go means to wait for three failed looks. But one read that stalls uses up all of the patience, so `persist` returns after the first. The store answers again by then, so `unread` is 1, and the last `switch` calls any count above 0 corrupt.

**Release 0.5.0** passes the script.

**Suggested fix:** Call the file corrupt or unreadable only once `unread` has reached `unreadTries`, and read again if `persist` gives up before that.

**Fix.** If the patience runs out with only one failed look, the check begins a second round. To insist on three looks would keep a file that hangs for three times `--restore-wait`.

**Test.** The script, which failed before the fix.

**Cost.** A file that really hangs is mended one `--restore-wait` later. Two such pauses with no byte between them still count as damage.
