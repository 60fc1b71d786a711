# `kedge verify` failed when two racks had lost their mount of the store

Script: `test/privileged/store/verify-trusts-two-racks.sh`.

**Found by** a model, from a lead.

**How it showed.** It exited with 8, and called a whole file unreadable, though a third rack could read it.

**Cause.** [The last fix](verify-trusts-two-mounts.md) had left it at two tries.

**Fix.** It tries on while there is a domain in which no node has failed.

**Test.** The script, which failed before the fix.

**Cost.** A file that nobody can read costs up to one try for each domain, once in each command.
