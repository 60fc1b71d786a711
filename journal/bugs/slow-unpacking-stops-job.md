# Unpacking an old set in place stopped a watched job

A model saw `TestTheUserMayTendOldSets` fail once on a loaded machine. The watcher knows an unpacked set from a rewritten one by its old time, but `gunzip` puts that time
back only when it has finished. A listing in between takes the file for the work of a job that has started over, and ends the job. Nothing is lost.

The Go test now unpacks under another name, so it no longer depends on when the watcher looks. `slow-unpacking-stops-job.sh` holds the gap open.

**Fix.** An earlier label that appears with a new time is only a suspect. It is cleared once it gets an old time. It ends the job if it stands still for 30 s, if three are left after a minute, or at the exit. If it came before the launch's first set, nothing is saved meanwhile. A program that starts over is thus ended 30 s later than before.
