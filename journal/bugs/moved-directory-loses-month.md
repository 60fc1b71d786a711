# A month was lost with its packed directory

Script: `test/e2e/watch/moved-directory-loses-month.sh`. A model found it in 0.7.0, on the real programs, after an ordinary fault.

**How it showed.** The script packed `history`, removed it, and crashed. The restore began the month anew, and the script packed the stump over the archive.

**Cause.** The spare lay in that directory, and its absence passed for the user's word.

**Fix.** The spares of outputs below the working directory lie in the working directory. See [the rule for outputs](../an-output-comes-back.md).

**Cost.** If the packed directory is elsewhere, the spare still goes with it, and the restore asks for the month. To begin an output anew now takes `NAME.kedge-anew`.
