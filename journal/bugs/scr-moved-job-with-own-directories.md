# An SCR job whose ranks have their own directories cannot restart once its directory is moved

Script: `test/privileged/scr/scr-moved-job-with-own-directories.sh`.

A model found it. The class is PROMISE, and the trigger is plain use. Release 0.5.0 did not have it; ef2c37ec brought it.

Kedge promises that a durable checkpoint restores, and the manual of 0.5.0 asks only that restart files lie below the prefix, which each rank's did.

The ranks run in case/part0 and case/part1 with no `SCR_PREFIX`. After `mv case moved`, rank 1 is told that its file "is not part of" the checkpoint, and the restart fails. Nothing warned at the save, and the message does not name the prefix.

`identify_prefix` in client/scr/paths.c gives all ranks the first one's prefix, so the others' keys become full paths. The new manual says so in one sentence, but the program says nothing when the ranks' prefixes differ.

**Fix.** A file outside the first rank's prefix, but within the directory that holds every rank's, gets a key relative to that. Making that directory the prefix was considered, but Kedge writes its notes there, and it may be `/scratch`. For a copy of the job, such files still count as outside the prefix.
