# An ACL's mask became the group's rights

A model found it in 0.5.0, on the real programs.

**How it showed.** An output of mode 600 with an ACL for one colleague comes back from a resume as 660 with no ACL. The whole primary group can read and write it.

**Cause.** The mode was copied without the ACL.

**Fix.** One function makes each file: exclusively and with mode 0600, and then with the group, ACL and mode of its source. Rights that cannot be carried over are dropped. See [rule 5](../where-saved-rows-are.md).

**Test.** `test/privileged/access/output-acl-becomes-group.sh` failed before the fix.

**Cost.** A few calls for each file.

**Elsewhere.** A watched job's cuts, copies and files that are put back use the same function.
