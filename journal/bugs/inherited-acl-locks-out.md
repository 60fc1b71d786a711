# An inherited ACL locked the next allocation out

Script: `inherited-acl-locks-out`. A model that imitated sites' habits found it.

**Cause.** Kedge trusted the mode that it asked for at a create. An inherited NFSv4 ACL overrides that, so each rewrite of the credentials undid the `chmod` that Kedge had advised.

**Fix.** Every file and directory that Kedge makes in the store, and every private directory elsewhere, is looked at and closed before anything is written in it. That costs one `lstat` for each.

**Left.** If you made the store's directory yourself and left it open to the group, a member could open a new file in the moment before its `chmod`. A directory that `kedge init` makes is closed.
