# A node that froze during a stop wrote into the next run's output

Script: `stopped-run-leaves-stray.sh`. A model that tested the clients found it. 0.3.0 has it too.

**How it showed.** A node froze after `kedge halt`, and the run ended with 75. The next run only cut the output back. The node thawed, its rank appended three steps, and the job ended with 0.

**Cause.** A run learnt of old ranks only from the state in the store's notice, and "stopped" and "gave up" passed for clean ends.

**Fix.** The notice now says whether ranks may be left. They may, unless the leader hears all of the last launch's nodes and no rank is connected. A run that has not saved since it
inherited that doubt passes it on. The next run then [shuts them out](../fence.md).

**Tests.** The script, which accepts an old rank that is seen held, and so also writes to the old file through a hard link to show the copy; and `TestAStopPassesStraysOnToTheNextRun`.

**Cost.** The notice has one more field. A run after `scancel` or another unclean end copies its outputs, and waits 5 s.
