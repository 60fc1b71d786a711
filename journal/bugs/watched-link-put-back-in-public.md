# A link in a watched set comes back as a copy of a private file that every user can read

Script: `test/privileged/watch/watched-link-put-back-in-public.sh`.

**Found by** a model, as a tester.

**Class:** SECURITY. The trigger is ordinary: the set is purged, and it has a link into a private directory.

**Promise:** Promise 10 lets only the owner read the checkpoints of a job, and internal/base/rights says that a file is open to nobody whom its source was closed to.

**How it shows:** Each set has a link `depths.STEP` to `survey/depths`, and `survey` has mode 700. The set is removed, and the job resumes. `depths.1` is now a plain file of mode 644 in the open directory, and another user reads it.

**Cause:** `examine` in internal/launch/watched/inspect.go saves a link as the file that it leads to, with the mode of that file. `publish` in putback.go grants that mode, although only the directory of the target had kept others out.

**Release 0.5.0:** It has this bug too.

**Fix.** A file that was reached through a link comes back with only its owner's rights.

**Test.** The script, which failed before the fix.

**Cost.** Colleagues cannot read such a copy.

**Elsewhere.** A checkpoint of 0.5.0 does not say which of its files were links. SCR and `kedge files` save a link as a link.
