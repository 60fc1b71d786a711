# A saved VeloC file never reached its original path

Script: veloc-saved-file-not-placed. A model that tested the client libraries found it.

**How it showed.** A job crashed after a version was saved, restarted from it, and finished. The original paths still had the version before. With a name for each version, that one was missing for good.

**Cause.** A file replaces another only in the program's next call, once its checkpoint is known to be saved. Only the process knew that this was still to do.

**Fix.** Before the checkpoint, the process notes its token and the file's path in `.kedge-writers`. It removes the note once the file is placed. A restart from the checkpoint with that token
places Kedge's copy first. To place the file at every restart would have undone edits, and ignored `persistent_interval`.

**Test.** The script. A job of 60 versions, with a name for each, was also killed at random about 17 times. It had four gaps before the fix, and none after it in either mode.

**Cost.** One more small file is synced in each `VELOC_Checkpoint_end` whose file is due.
