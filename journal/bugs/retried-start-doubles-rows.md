# A script's second try kept the first one's rows

A model found it in 0.5.0, on the real programs.

**How it showed.** A script tries its model twice, and the first try dies before any checkpoint. The output has the header and three steps twice. Status 0.

**Cause.** It had the same run ID, and so the same file, and no restore cut that.

**Fix.** A rank that finds its own entry and rows from an earlier process is refused, unless it restores. `kedge run` then launches again. To empty the file would race with other ranks that share it. See [rule 6](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/retried-start-doubles-rows.sh` failed before the fix.

**Cost.** One more launch.

**Elsewhere.** The hidden file of `--output` has one writer, so that is emptied into a cut.
