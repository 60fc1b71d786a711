# An output that the user had archived got its old rows back, with no word

A model found it on the real programs. No release had it.

**How it showed.** A script moved the finished output away after each allocation, as the manual of 0.5.0 allowed. The next file began with the old rows, and nothing said so.

**Cause.** A restore now takes a missing output from its spare, where 0.5.0 began it empty.

**Fix.** The rank says so on standard error, and names `NAME.kedge-anew`. To fail instead would stop a model that archives its own months and is killed. See [rule 2](../where-saved-rows-are.md).

Nor can the restore fail only after a clean end. A script that deletes the old file before each `kedge run` leaves the same directory as one that archives it, and promise 15 gives the first its rows back. Only the user can tell them apart, by that file.

**Test.** `test/privileged/outputs/moved-output-comes-back.sh` failed before the fix.

**Cost.** The job still ends with 0, so a script of 0.5.0 that joins the parts gets those rows twice until it is changed.

**Elsewhere.** A restore that finds no copy names the same file.
