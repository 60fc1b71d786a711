# An SCR history file that a checkpoint appends to is opened to the user's primary group

Script: `test/privileged/access/scr-history-opens-to-group.sh`.

A model found it. The class is SECURITY, and the trigger is plain use. Release 0.5.0 did not have it, since it lost the old rows instead; 6e3df0e5 brought it.

Kedge promises that nobody can read a job's checkpoints who could not read their source.

A history file has the mode 640 and a project's group. After one dataset that is both a checkpoint and an output, it has the mode 640 and the user's primary group, and another user reads all its old rows. An output alone leaves the group as it is.

`seed` in client/scr/dataset.c copies the file with `dropin_copy`, which carries the mode and neither the group nor the ACL. By the code, `dropin_move` in client/dropin/files.c does the same between file systems.

**Fix.** Each copy of a user's file now goes through `dropin_copy_like`, which makes it private and then gives it the rights by the core's own function. So do a move between file systems and VeloC's kept copy.
