# A cut was open to the wrong group

A model found it in 0.5.0, on the real programs.

**How it showed.** The cut of an output that only a project's group may read (640) has that mode and the user's primary group.

**Cause.** The mode was copied without the group.

**Fix.** One function makes each file: exclusively and with mode 0600, and then with the group, ACL and mode of its source. Rights that cannot be carried over are dropped. See [rule 5](../where-saved-rows-are.md).

**Test.** `test/privileged/access/cut-opens-to-group.sh` failed before the fix.

**Cost.** A few calls for each file.

**Elsewhere.** A watched job's cuts, copies and files that are put back use the same function.
