# After a lost log, `kedge recover` left out whole pins that had another job's name

Script: `test/privileged/store/recover-omits-other-jobs-pins.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG. The trigger is unusual: a mistaken reset, a trial under another name, a backup that is copied over, and later a lost log.

**Promise.** `kedge recover --help` says that it lists every whole checkpoint again. Promise 8 keeps every pin.

**How it shows.** The first recover lists the campaign's steps 10 and 20 as pins, beside the trial. After the log is lost, the second lists only the trial, and does not mention the others. Their files stay, but no command can name them.

**Cause.** `relist` in internal/control/epoch/salvage.go skips a manifest whose job differs from the newest one's, as being from before a reset that the log has lost.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** List such a checkpoint as passed over and pinned, as is done when the log knows of the reset.

**Fix.** They are listed as passed over and pinned, just as when the log knows of the reset.

**Test.** The script, which failed before the fix.

**Cost.** None.
