# A routed directory came back without its empty subdirectories

Script: `test/privileged/scr/scr-empty-directory-lost.sh`.

A model found it. The class is WRONG, and the trigger is plain use, with the setting that the manual advises. Kedge promises that a restore gives exactly what was saved, and that an SCR program needs only relinking.

A routed directory has a file, and a subdirectory that is empty at this step. The checkpoint succeeds and is durable. The restart gets the directory without that subdirectory, so a program that lists it rejects the checkpoint and cannot restart. This is SCR's counterpart of watch-empty-directory-lost, in other code.

The cause is that `dataset_route_read` (client/scr/dataset.c) hands out the core's folder of restored files, which has only regular files and their parents. The dataset's record lists the directories, but they are made only at the own paths.

**Fix.** Routing a directory in a restart makes those that the record lists below it. A rank with no file at all has no folder to make them in.
