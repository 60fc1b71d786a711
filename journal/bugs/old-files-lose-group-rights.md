# A directory that 0.5.0 saved with `kedge files` comes back without its group's rights and setgid bit

Scripts: `test/upgrade/watch/old-files-lose-group-rights.sh`, and `test/upgrade/watch/old-watched-set-keeps-group.sh` for a watched set.

A model found it. The class is PROMISE, with a side of SECURITY, and the trigger is plain use: an upgrade. Release 0.5.0 did not have it; 83fad7f2 and 056503b9 brought it.

Kedge promises that a save keeps permissions, and that what an earlier release saved still resumes.

A project's directory of mode 2775 with files of 660 is restored as 755 and 600, with no word, and the next save makes that permanent. Without the setgid bit, the job's next file is 660 in the user's primary group, in a directory that all can enter. So it is open to a group that could not read the job's files before.

`Grant` in internal/base/rights/rights.go drops the group's rights and the setgid bit whenever `Holders` is nil, as in every older checkpoint. The directory that is being replaced still shows the right group.

**Fix.** Where a checkpoint has no group, the user's own file that is being replaced gives it and the ACL, if it has the saved mode. Watched sets and SCR do the same. A directory also keeps a setgid bit that it has inherited. A file of 0.5.0 that has gone altogether still loses what only its group could do, since nothing says which group that was.
