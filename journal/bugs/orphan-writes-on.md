# A wrapper's model outlived its launch

Scripts: `orphan-writes-on.sh` and `ssh-ranks-write-on.sh`. A model that tested the launcher found both.

**How it showed.** The job's command was a script that ran the model as its child. After `kedge run` was killed, or after a
relaunch over ssh, the old model ran on beside the new one. Both appended to one output, and the job ended with status 0.

**Cause.** The parent-death signal, and the shell script that tied a remote rank to its connection, each reached one process. The
watcher looked for leftovers only of its own `kedge run`, and went on after five seconds if they had no file open just then.

**Fix.** See [the design](../leftovers.md). A sweeper ends a launch's processes on the machine of `kedge run`, a tether ends a remote
rank's, and a watcher kills whatever an earlier launch on the store has left on its node before it touches a file.

**Tests.** The scripts, `TestNoProcessOutlivesItsLaunch` and `TestOnlyThisStoresEarlierLaunchesAreEnded`.

**Cost.** There is one more small process for each launch, and one for each rank that a remote shell starts. A relaunch reads `/proc` once more.
A daemon that a failed launch started ends with it.
