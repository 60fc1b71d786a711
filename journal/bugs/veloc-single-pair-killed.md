# Lone VeloC processes restarted from different versions

- **Found by** a model that tested the second round of fixes to SCR and VeloC.
- **How it showed.** Process 0 had noted version 3 as saved (by a wait), and process 1 had not. With an empty store they started at steps 3 and 0; with 0.3.0 at 3 and 3. The fix's test has one process.
- **Cause.** client/veloc/persistent.c: persistent_find picks a version that ANY process noted, but link_is_whole demands the process's OWN note be SAVED.
- **Fix.** A lone process lists the ids that have a file of that name in `persistent`, and passes over a version unless every one of them
  has it and has noted it as saved. They all read one directory, so they agree. Accepting another process's note for one's own file was
  not built, since it could mix two runs.
- **Test.** `veloc-single-pair-killed.sh`, which failed before the fix.
- **Cost.** Such a restart may be a version behind, and each process reads every other's notes.
  A process whose own file is damaged, or that never linked one, still finds no version
  while the others do; its checkpoints are then refused.
