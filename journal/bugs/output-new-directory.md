# An output stayed bound to its first directory

Script: output-new-directory. A model that tested the client libraries found it.

**How it showed.** A model protected `diag.txt` again in each year's directory. Checkpoints went on marking the first year's file, and a restore moved the current one aside.

**Cause.** The absolute path was worked out only the first time that a name was protected.

**Fix.** Each protect resolves the path. What the library remembers of a file is now kept by absolute path, and dropped once no output names it.

**Test.** The script, which fails on 0.3.0. **Cost.** None.
