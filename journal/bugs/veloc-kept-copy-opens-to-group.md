# VeloC's kept copy of a user's file is open to the user's primary group

Script: `test/privileged/access/veloc-kept-copy-opens-to-group.sh`.

A model found it. The class is SECURITY, and the trigger is unusual. Release 0.5.0 had it too, and the fixes of restored files' rights miss it.

Kedge promises that nobody can read a job's checkpoints who could not read their source.

A file at a routed path has the mode 640 and a project's group. A run that did not read it keeps it as `NAME.kedge-kept-N`, with the mode 640 and the user's primary group, and another user reads that.

`keep_unread_change` in client/veloc/persistent.c uses `dropin_copy`, which carries the mode and neither the group nor the ACL.

**Fix.** The copy [gets its source's group and ACL](scr-history-opens-to-group.md), or stays private.
