# A reader that spanned two restores got zeros

A model found it in 0.5.0, on the real programs.

**How it showed.** A reader that spans two restores gets 327,680 zeros in 388,890 bytes, with no error.

**Cause.** The second restore punched a hole in the former file, which the reader had open.

**Fix.** A hole is punched only if a write lease shows that nobody has the file open, and only on a local file system, where a lease can show that. To delete a former file that has not grown would lose a script's later lines, which `script-begins-to-hold-output.sh` checks. See [rule 3](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/reader-gets-zeros.sh` failed before the fix.

**Cost.** Without `kedge run`, on a shared file system, each restore leaves a whole copy in `NAME.kedge-old` until the user deletes it.

**Elsewhere.** Nothing else punches holes in an output.
