# A VeloC checkpoint of a second name dropped the files beside the first name's routed file

Script: `test/privileged/veloc/veloc-second-name-drops-side-file.sh`.

**Found by** a model that tested the system.

**Class.** LOSS. The trigger is unusual, but has no fault: two names, and a file beside the routed one.

**Promise.** Promise 3, and veloc-scr.md: every checkpoint carries the latest version of every name.

**How it shows.** A model writes its routed file for one name, and an index beside it. Kedge saves both. The model then checkpoints another name, and `VELOC_Finalize(1)` succeeds. The restart is offered the first name's version, but the index is gone. By the code, a routed path that is a directory loses all its files.

**Cause.** `fetch_others` in client/veloc/saved.c carries only entries for which `is_own_entry` holds. That accepts `NAME:file`, and neither `NAME:file.index` nor `NAME:file/part`.

**Release 0.5.0** does not have it, so this is a regression.

**Suggested fix.** Have `is_own_entry` accept whatever begins with `NAME:file`, and refuse a name that `ENTRY_BYTES` would cut short.

**Fix.** Every saved file is carried, under its whole name, unless it is the checkpoint's own name's. Only regions can be outputs' marks, which the filter was for. A file that the program has written again stays.

**Test.** The script, which failed before the fix.

**Cost.** None.
