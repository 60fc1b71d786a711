# A torn SCR output passed for an edit

Script: `scr-torn-output-mixes-restart.sh`. A model that tested the connectors found it.

**How it showed.** An output went to the checkpoint's paths, and one rank died first. The restart succeeded with one rank at step
103 and one at step 3.

**Cause.** Outputs are written in place, and left no trace in the list.

**Fix.** The first rank to route an output's path leaves a synced link in `.kedge-writing` before the program gets the path.
`SCR_Complete_output` turns those into table entries. After a crash, `SCR_Init` marks each checkpoint that had such a path as
disturbed, and none of its differences then count as edits. A restart that follows an output in the same run looks at the files
again. The design is in [last-writers.md](../last-writers.md).

**Tests.** The script, `TestRandomHistoriesRestartFromOneCheckpoint` and `TestAKillAtEachFileCallLeavesOneCheckpoint`.

**Cost.** Each routed path of an output costs a link and a directory's sync, and each output one rewrite of the table. An edit is
not read if a later output had any path of that checkpoint; the restart says so.
