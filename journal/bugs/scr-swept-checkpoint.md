# Files swept out of a routed directory were lost to their checkpoint

Scripts: `scr-swept-checkpoint-unusable.sh` and `scr-delete-misses-earlier.sh`. A model that
reviewed the fixes to the SCR and VeloC libraries found it.

**How it showed.** Each checkpoint added files with new names to one routed directory. The job could not go back to an earlier one
that Kedge did not hold, and `SCR_Delete` freed nothing. Both worked with 0.3.0.

**Cause.** Such a directory is now replaced as a whole, and nothing looked for the files that had moved to `.kedge-kept`.

**Fix.** Both look there, for a file with the same path, size and time. A restart stages what it finds, provided that the checkpoint
is then whole, and finishes the move as it would after a crash.

**Tests.** The scripts, which failed before the fix.

**Cost.** A file that is not at its own path costs a look for `.kedge-kept` in each directory above it.
