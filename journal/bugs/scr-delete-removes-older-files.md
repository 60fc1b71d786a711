# SCR_Delete removed files that the run had not written

Script: `scr-delete-removes-older-files.sh`. A model that tested the connectors found it.

**How it showed.** An output routed an existing directory and added one file. Deleting the output also took a file from the year
before.

**Cause.** The dataset was whatever lay below the routed path at its end.

**Fix.** The rank that announces a path lists it first, before any rank can write there. Only routed files, and files that were
not in that list, may be deleted.

**Tests.** The script.

**Cost.** An existing directory is listed once more for each output that routes it.
