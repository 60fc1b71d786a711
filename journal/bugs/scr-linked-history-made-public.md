# SCR puts a public copy of a private history file in the place of the link to it

Script: `test/privileged/scr/scr-linked-history-made-public.sh`.

**Found by** a model, as a tester.

**Class:** SECURITY. The trigger is plain use, in a job whose history file is a link into a private directory.

**Promise:** Promise 10 applies, and client/scr/rights.c says that a file must be open to nobody whom it was closed to.

**How it shows:** `history` is a link to `results/history`, and `results` has mode 700. The program appends a row in a dataset that is both a checkpoint and an output. Afterwards `history` is a plain file of mode 644, from which another user reads all the earlier rows. `results/history` lacks the new row.

**Cause:** `seed` in client/scr/seed.c follows the link, and copies the target with its mode. `move_file` in place.c then sets the link aside, and renames that copy to the name of the link.

**Release 0.5.0:** It replaces the link too, but does not expose the earlier rows.

**Fix.** The copy of a file that a link leads to has mode 0600.

**Test.** The script, which failed before the fix.

**Cost.** Colleagues cannot read it. The link is still set aside, as in 0.5.0, so its target gets no new rows. To write through it would let a link decide where a restart writes.

**Elsewhere.** A routed directory that is a link keeps its files behind that link.
