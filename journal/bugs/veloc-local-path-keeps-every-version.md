# VeloC keeps a whole copy of a routed file at every checkpoint if ranks use one name on their nodes' own disks

Script: `test/privileged/veloc/veloc-local-path-keeps-every-version.sh`.

A model found it. The class is PROMISE, and the trigger is plain use. Release 0.5.0 did not have it, since it looked once in a run; ef2c37ec brought it.

Kedge promises that a VeloC program needs only relinking, and keeps only what is in a checkpoint's way.

With one rank on each node and the same routed path on local disks, 12 checkpoints leave 11 `.kedge-kept-N` copies of the job's own versions. Nothing deletes them, so a long job would fill those disks.

The note of a path's writer is in the shared `persistent` directory and goes by the path alone, so it has another node's stamp. `keep_unread_change` in client/veloc/persistent.c now compares with it at every checkpoint.

**Fix.** If another process routes the same path, a change is kept only at a run's first version, as in 0.5.0. An edit of such a file between two checkpoints is replaced, as the real library would replace it.
