# A name that a VeloC job has taken over is in none of its checkpoints

Script: `test/privileged/veloc/veloc-inherited-name-never-saved.sh`.

A model found it. The class is LOSS, and the trigger is an ordinary fault, a purge. Kedge promises that every VeloC checkpoint carries the latest version of every name, and that a durable checkpoint can be restored from the store.

A job takes over a campaign with "mesh", which was written once, and "ocean". It restarts from both, and saves "ocean" durably. Once the campaign's old files in `persistent` are purged or tidied away, `VELOC_Restart_test` finds no "mesh", and the job cannot restart. Each earlier restart said that it read `persistent`, but `kedge list` called the checkpoints durable with no note.

The cause is that `saved_carry_others` (client/veloc/saved.c) carries only the names that Kedge's last checkpoint has. What `begin_restart` (client/veloc/veloc.c) reads from `persistent` is freed at the restart's end.

**Fix.** None has been tried yet, and the script is expected to fail.
