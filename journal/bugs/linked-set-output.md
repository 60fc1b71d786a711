# A set that was published by a link counted as written at once

Script: linked-set-output. A model that checked the fixes to watched sets found it.

**How it showed.** A set was written in the background and given its name with `ln`. After a crash, the output had a step twice, and the job exited with 0.

**Cause.** Only a rename led Kedge to ask where a file came from.

**Fix.** A new name that no writer closes counts from its file's birth, unless that file is no younger than the launch or an earlier set's files.
The same holds for a link that is renamed, as `ln -f` makes, and for older files that a new directory already has when it is first followed.

**Test.** The script.

**Cost.** With `--output`, each new file of a set gets one `statx`. Where the file system keeps no times of birth, a link still goes unnoticed.
