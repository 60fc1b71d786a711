# VeloC carried every earlier step's side files, until no checkpoint succeeded

Script: `test/privileged/veloc/veloc-side-files-pile-up.sh`.

**Found by** a model that tested a fix.

**Class.** PROMISE. The trigger is unusual, but needs no fault: a model with two names writes a file with the step in its name into the routed file's directory.

**Promise.** veloc-scr.md: every checkpoint carries the latest version of every name, and programs need only relinking.

**How it shows.** Each checkpoint has the side files of all earlier steps, and each rank holds one descriptor for each. With a limit of 128 open files, checkpoints fail at about step 100 with "Too many open files".

**Cause.** `fetch_others` in client/veloc/saved.c drops a name's old files only if they begin with `NAME:`. A file that the program has named itself belongs to no name, so it is carried for ever.

**Release 0.5.0** has it too. It is a variant of what 3c4993b6 fixed.

**Suggested fix.** Note under which name each such file was last written, and drop it when that name gets a new version. A directory for each name would do that.

**Fix.** A version gets an empty entry for each file that the program has named itself, and the name's next version drops those files. A directory for each name was not chosen, since the readers and earlier checkpoints know the routed file as `NAME:file`. What an earlier release saved has no such entries, and is still carried.

**Test.** The script, which failed before the fix.

**Cost.** One listing of the staging directory for each checkpoint that has a file.
