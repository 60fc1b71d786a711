# Unpacking an old set in place stops a watched job

A model saw `TestTheUserMayTendOldSets` fail once on a loaded machine. The watcher knows an unpacked set from a rewritten one by its old time, but `gunzip` puts that time
back only when it has finished. A listing in between takes the file for the work of a job that has started over, and ends the job. Nothing is lost.

The Go test now unpacks under another name, so it no longer depends on when the watcher looks. `slow-unpacking-stops-job.sh` holds the gap open, and is expected to fail.
The likely fix is to judge such a file only once it is closed, or just before a later set is saved. It has not been tried.
