# A replaced SCR launch put its old files back

Script: scr-replaced-finalize. A model that tested the fixes suspected it from reading the code, and the script then showed it.

**How it showed.** A launch froze in `SCR_Finalize`, while it copied its last checkpoint to its own paths. A second launch went on and finished. When the first thawed, it moved the
finished job's files to `.kedge-kept`, put its own older ones in their place, and exited with 0.

**Cause.** The launch last heard from the leader before the copies, which take the longest. `SCR_Init` and `SCR_Current` copy by the same code.

**Fix.** Once the copies are staged, every rank probes, which fails in a run that has been replaced. A launch that is replaced after that loses its staged files,
since the next one deletes them when it places its own. Listing the checkpoints was the other choice, but that needs the store, and a restart must go on without it.

**Test.** The script, which failed before the fix.

**Cost.** One more probe for each checkpoint that is copied to its own paths.

**Two jobs that route one directory** were suspected with it. They were run in turn, with and without restart calls, and with `SCR_CACHE_BYPASS` unset and 1.
Each moved the other's files aside and said so, and each restart read its own newest files. That is how a routed directory is replaced, and the manual now advises against sharing one.
