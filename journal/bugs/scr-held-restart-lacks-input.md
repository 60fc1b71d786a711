# An SCR restart got no path for its input if Kedge held the checkpoint

Scripts: review/scr-held-restart-lacks-input (also with `FORM=abort`), review/scr-upgrade-stale-file and review/scr-cached-restart-lacks-input. A model that tested the clients found it. 0.3.0 does the same.

**How it showed.** Between `SCR_Start_restart` and `SCR_Complete_restart`, a program routed its state and `input/rate`, which was there. The second route failed, with no message.
A program for which that input is optional went on with its default, and ended with 0 and a wrong result. One that exits on the failure could never restart.

**Cause.** `dataset_route_read` looked at a file's own path only if the whole dataset was read from there.

**Fix.** Unless `SCR_CACHE_BYPASS` is 0, a path that no rank has in the checkpoint is now judged as it is for a dataset at its own paths. A file that `.kedge-placed` gives to another checkpoint is still refused.
So is any file while that table or the checkpoint is of a release that did not note each path. Such a refusal now has a message.

**Tests.** The first script failed before, in both forms.

**Cost.** Suppose that an earlier release left an older checkpoint's file at its own path, and the table has since been written anew. A program with default settings that routes that file, to learn whether its checkpoint has one, now gets it.
The second script shows this if its setting is left out. SCR does the same by default, and the manual does not allow that route.

**One case is open**, as review/scr-cached-restart-lacks-input: with `SCR_CACHE_BYPASS=0` the route still fails.
The same rule was built for that setting. It mended the script, but review/scr-upgrade-stale-file then failed, since the program was given an older checkpoint's file.
With that setting SCR looks only in its cache, so a right program may rely on the failure. Nothing that is stored tells such a file of 0.3.0 from an input.
