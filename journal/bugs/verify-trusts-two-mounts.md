# `kedge verify` failed when a rack had lost its mount of the store

**Found by** a model that tested the second round of fixes to the leader. It is what the fix in `verify-trusts-one-mount.md` had left.

**How it showed.** Both nodes of one rack had lost the mount. `kedge verify` reported a whole file as unreadable, though the other
rack could read it.

**Cause.** The second try went to the next node by name, which is likely to be in the same rack.

**Fix.** The second try goes to a domain in which no node has failed to read, if there is one.

**Tests.** The script.

**Cost.** None. [A later fix](verify-trusts-two-racks.md) covers more domains.
