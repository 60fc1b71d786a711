# Lone VeloC processes took over different versions

Script: `test/privileged/veloc/veloc-single-takeover-splits.sh`.

A model found it, from the lead scr-veloc-stranded. The class is WRONG, and the trigger is an ordinary fault. Kedge promises that all ranks get one checkpoint.

Two processes have version 5 in `persistent`, in the real library's layout. The second's file of version 10 is cut short, as after a kill during a flush. The first restarts from version 10, and the second is offered none and starts at step 0. By the code, their checkpoints are then refused, and every launch does the same.

The cause is that `is_saved_by_all` (client/veloc/persistent.c) only asks whether the other processes' files of regions exist, while each process checks the length of its own. Those files lie in the one shared directory, so each could check them all.

**Fix.** Each checks the length of every process's file of regions, so all pass over the same versions. That costs each of them one small read for each process.
