# A percent sign in a parent's name sent a restore elsewhere

Script: `test/e2e/files/files-percent-in-parent.sh`. A model found it in 0.5.0. Its trigger is plain use.

**How it showed.** `kedge files restore "$PWD/restart"` in the directory `5%damping` restored into a new `50amping/restart`, with status 0. The program would then have read its stale files.

**Cause.** Every `%d` in the path stands for the rank, wherever it came from.

**Fix.** A save or restore is refused if a directory above the named one exists under its name with the `%d`. Taking that name as it stands would be a guess, since a script's `mkdir -p` of the pattern makes such a directory too. An escape such as `%%` would not help a user who does not know of the trap. The cost is that a script which makes `/local/%d/` by mistake must stop doing so. `kedge import` has the same patterns, but only reads, and fails when the file is missing.
