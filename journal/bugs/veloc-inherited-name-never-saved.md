# A name that a VeloC job took over was in none of its checkpoints

Script: `test/privileged/veloc/veloc-inherited-name-never-saved.sh`.

A model found it. The class is LOSS, and the trigger is an ordinary fault, a purge. Kedge promises that every VeloC checkpoint carries the latest version of every name, and that a durable checkpoint can be restored from the store.

A job takes over a campaign with "mesh", which was written once, and "ocean". It restarts from both, and saves "ocean" durably. Once the campaign's old files in `persistent` are purged or tidied away, `VELOC_Restart_test` finds no "mesh", and the job cannot restart. Each earlier restart said that it read `persistent`, but `kedge list` called the checkpoints durable with no note.

The cause is that `saved_carry_others` (client/veloc/saved.c) carries only the names that Kedge's last checkpoint has. What `begin_restart` (client/veloc/veloc.c) reads from `persistent` is freed at the restart's end.

**Fix.** What a run restarts from in `persistent` is carried by its checkpoints, under a marker with no token. That marker also tells a job which died in its first round to go back to `persistent`. It costs the memory of a copy, as for any carried name. A name that the run does not read is not carried.
