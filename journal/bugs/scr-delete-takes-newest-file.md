# `SCR_Delete` took the newest checkpoint's file

Script: `test/privileged/scr/scr-delete-takes-newest-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With `SCR_CACHE_BYPASS=1`, `SCR_Delete` of the checkpoint before deletes the newest one's grid, which `cp -p` wrote. Nothing restarts.

**Cause,** by the finder's reading. client/scr/place.c:230, `dataset_unlink`: size and time alone say whose a file is.

**Fix.** It asks the table of writers, and spares a path that a later dataset wrote. Each delete now loads that table.
