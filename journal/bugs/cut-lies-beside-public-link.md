# The rows that are cut from a private output are put beside the link to it, where every user can read them

Script: `test/privileged/outputs/cut-lies-beside-public-link.sh`.

**Found by** a model, as a tester.

**Class:** SECURITY. The trigger is ordinary: a killed rank, in a job whose output is a link into a private directory.

**Promise:** Promise 10 lets only the owner read what a job saves, and client/c/outputs/access.c says that no file of Kedge is open to anyone who could not read its source.

**How it shows:** `energy.txt` is a link to `results/energy.txt`, and `results` has mode 700. The umask is 022. After one kill and a restore, `energy.txt.cut-1` lies in the open directory with mode 644, and another user reads it. By the code, a rollback would expose all the later rows in that way.

**Cause:** `new_cut` and `link_cut` in client/c/outputs/rewind.c name a cut after the name of the output, and not after the place that it leads to. The cut gets the mode of the file, but only its directory had kept others out.

**Release 0.5.0:** It has this bug too.

**Fix.** A cut of an output whose name is the user's link is a copy with mode 0600, and never the file itself.

**Test.** The script, which failed before the fix.

**Cost.** Colleagues cannot read such cuts.

**Elsewhere.** A watched output is cut by the same code. Spares and runs' files lie beside the file that the link leads to. [A link in a watched set](watched-link-put-back-in-public.md) had the same mistake.
