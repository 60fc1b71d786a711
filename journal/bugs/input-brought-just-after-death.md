# Input that comes just after a launch's death is set aside

Script: input-brought-just-after-death. A model found it by slowing the watcher down, while it looked for tests that depend on the machine's speed. 0.4.0 has it too.

**Cause.** Until a job has a checkpoint, its [start note](../start-note.md) tells the job's files from the user's by their times. A launch whose end nobody noted may have lived for 3 s after the note's last touch.
So whatever arrives in that time counts as its work. The file is kept under `kedge-aside-*`, and the log says so, but the job starts cold.

**At first no fix was built.** Two were weighed. To refuse whenever a file has changed in those 3 s would stop many jobs that lose their node before the first checkpoint, with nobody there to answer.
To refuse only for a file that is older than its change of name would catch `mv`, but not `cp`. This is a guess from times, which the rest of `--watch` no longer makes.
A fix should replace it, for example by having the user say that the input has changed.

**Closed.** Both spans of time are gone: after an unseen death, Kedge stops unless [Slurm says](../start-note.md) that the job still had the turn. `requeue-after-unseen-stump.sh` shows that a requeued job goes on by itself.
