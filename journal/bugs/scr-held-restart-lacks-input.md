# An SCR restart got no path for its input if Kedge held the checkpoint

Script: scr-held-restart-lacks-input (also with `FORM=abort`). A model that tested the clients found it. 0.3.0 does the same.

**How it showed.** Between `SCR_Start_restart` and `SCR_Complete_restart`, a program routed its state and `input/rate`, which was there. The second route failed, with no message.
A program for which that input is optional went on with its default, and ended with 0 and a wrong result. One that exits on the failure could never restart.

**Cause.** `dataset_route_read` looked at a file's own path only if the whole dataset was read from there.

**The fix that was undone.** A path that no rank had in the checkpoint was handed out as an input, unless `.kedge-placed` gave it to another checkpoint. But the files at their own paths are stale
by design while Kedge holds the checkpoint, and that table does not know every way to reach them. A model that tested the fix got an older checkpoint's bytes, with status 0, in three ways:

- scr-linked-input-is-stale reads its restart file through a symbolic link.
- scr-other-directory-stale names it by its full path, and resumes in another directory.
- scr-takeover-stale-file routes a file of the checkpoint that it had taken over.

With `SCR_CACHE_BYPASS=0` the same rule failed scr-upgrade-stale-file, since nothing tells a leftover file of 0.3.0 from an input.
Wrong state is worse than a route that fails, so the fix was undone. All four scripts pass again, and stay as guards.

**Closed.** By default, [every checkpoint is now at its own paths](../scr-two-modes.md), so an input routes. scr-takeover-stale-file now guards only `SCR_CACHE_BYPASS=0`.
