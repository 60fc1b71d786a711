# A private file of --output came back readable by all

A model found it in 0.5.0, on the real programs.

**How it showed.** A model creates its output with mode 600. Under `--output` it ends up as 644, and any user reads it.

**Cause.** The run's file was made by the umask, and never took the rights of the model's file.

**Fix.** It takes those with its first rows, and later loses any that are taken from the model's file. See [rule 5](../where-saved-rows-are.md).

**Test.** `test/privileged/access/private-output-made-public.sh` failed before the fix.

**Cost.** An output that the user has opened to a group is closed again if the model's own file is more private than its umask makes it.

**Elsewhere.** A watched job's cuts, copies and files that are put back use the same function.
