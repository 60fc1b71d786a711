# VeloC read a file that was cut short as an edit

Script: `test/privileged/veloc/veloc-cut-file-taken-for-edit.sh`. A model found it in 0.5.0, on the real programs.

**How it showed.** A routed file lost its end at its original path, and the restart read the stump.

**Cause.** Any other size counted as the user's edit.

**Fix.** See [scr-cut-file-taken-for-edit](scr-cut-file-taken-for-edit.md).
