# With no agents, `kedge list` called a checkpoint with a short file durable

Script: `test/e2e/store/short-file-listed-without-agents.sh`. A model found it by reading, and another showed it on the real programs.

**How it showed.** A pin and the last checkpoint each had a file cut short, and both were listed as durable. An ensemble uses the same look, for its table and to skip a finished member.

**Cause.** [That look](purged-pin-listed-without-agents.md) went by the files' names.

**Fix.** It also reads the files' ends, newest checkpoint first, until it has read 4,096. To read all would take 13 minutes for 500 pins of 2,048 files, at the rate measured there, and the command would time out.

**Cost.** About 3 s at that rate. In older checkpoints of a large job, only `kedge verify`, a pin, a rollback or a leader's patrol finds a short file.

**Test.** The script, which failed before the fix.
