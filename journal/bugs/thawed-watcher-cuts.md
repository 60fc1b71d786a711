# A thawed watcher carried out an old order

Script: `thawed-watcher-cuts.sh`. A model that followed up the other testers' leads found it.

**How it showed.** The first node froze as its watcher was told to prepare the shared directory. The job went on with a spare. After the thaw,
the watcher cut the running job's output back to the old set, and moved the newer sets aside.

**Cause.** A watcher obeyed whatever order it held, and checked nothing before it changed a file.

**Fix.** The first watcher already left a sign in each directory, and each launch already deleted older signs before it changed anything. The
sign now stays until the directory is prepared, and the watcher opens it before each change (`watched/fence.go`). Asking the agent whether the run
is current was rejected: that agent has just thawed too, and does not know yet. The directory is the one thing that both launches are sure to share.

**Tests.** The script, and `TestAThawedWatcherLeavesALaterLaunchsFilesAlone`.

**Cost.** A restore opens the signs once for each file that it moves.

**Not covered.** A freeze between one look at the sign and the system call after it can still move that one file.
