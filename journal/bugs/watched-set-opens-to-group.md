# A restored set was open to another group

Script: `test/privileged/access/watched-set-opens-to-group.sh`. A model found it in 0.5.0, on the real programs.

**How it showed.** A set that was open to a project's group alone came back with its modes and the user's primary group.

**Cause.** The record had each file's mode, but not its group or ACL.

**Fix.** See [files-restore-opens-to-group](files-restore-opens-to-group.md).
