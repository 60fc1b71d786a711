# An SCR program's own chmod of its checkpoint file is undone

Script: `test/privileged/scr/scr-programs-chmod-undone.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG, and minor, since it errs on the closed side. The trigger is plain use.

**Promise:** A program that is written for SCR runs unchanged.

**How it shows:** The program gives its routed file mode 644. The file that it replaces had 600, and the new one gets 600. So will every later one, until the owner runs chmod by hand.

**Cause:** `dropin_inherit_rights` (client/dropin/files.c) cannot tell a mode that came from the umask from one that the program set. By reading, it also strips others' execute bits from a new script, and VeloC's `move_to_original` does the same.

**Regression:** Yes, from 966506ab. Release 0.5.0 gives 644.

**Fix.** Each placed file has the attribute `user.kedge.mode`, with the mode that the program gave it and the umask. If the old file still has that mode, the umask is the same, and the new file has another, then only the program has changed its mind, and its mode stands. The group and the ACL are inherited as before. VeloC uses the same function.

| Another way | Why not |
|---|---|
| Inherit only if the mode is the umask's | 644 is just that, so it would miss this case. |
| Make the routed file beforehand, with the old rights | A program that opens it with `O_EXCL` works in 0.5.0, and a file that was never written would pass for an empty one. |
| Listen for the `chmod` | That takes one of a user's 128 inotify instances for each rank. |

**Test.** The script, which failed before the fix.

**Cost** (reasoned). One attribute and one read of `/proc` for each placed file.

**Elsewhere.** A file that its owner has closed by hand stays closed, whatever the program asks. So does any on a file system without attributes. The manual says how to open it.
