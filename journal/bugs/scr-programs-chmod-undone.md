# An SCR program's own chmod of its checkpoint file is undone

Script: `test/privileged/scr/scr-programs-chmod-undone.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG, and minor, since it errs on the closed side. The trigger is plain use.

**Promise:** A program that is written for SCR runs unchanged.

**How it shows:** The program gives its routed file mode 644. The file that it replaces had 600, and the new one gets 600. So will every later one, until the owner runs chmod by hand.

**Cause:** `dropin_inherit_rights` (client/dropin/files.c) cannot tell a mode that came from the umask from one that the program set. By reading, it also strips others' execute bits from a new script, and VeloC's `move_to_original` does the same.

**Regression:** Yes, from 966506ab. Release 0.5.0 gives 644.

**Suggested fix:** Say in veloc-scr.md that a file which replaces another is never more open than it, and that a chmod of the placed file opens it. Or inherit only if the new mode is the one that the umask gives, which narrows the case.

**Fix.** None has been tried yet, and the script is expected to fail.
