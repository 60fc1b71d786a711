# An output was copied into a colleague's file

A model found it in 0.5.0, on the real programs.

**How it showed.** In a sticky project directory, a colleague makes `.NAME.kedge-copy`. Kedge writes the private output into that file, and then fails. (`fs.protected_regular` was 0.)

**Cause.** The copy was opened without `O_EXCL`.

**Fix.** One function makes each file: exclusively and with mode 0600, and then with the group, ACL and mode of its source. Rights that cannot be carried over are dropped. A colleague's file at that name stops the launch, with its path. See [rule 5](../where-saved-rows-are.md).

**Test.** `test/privileged/access/output-copied-to-strangers-file.sh` failed before the fix.

**Cost.** None is known.

**Elsewhere.** The list of cuts is opened without following links, and only if it is the user's.
