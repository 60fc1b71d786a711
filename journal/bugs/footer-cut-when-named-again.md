# To name a finished output again cuts off what was added to it meanwhile

A model that tried to break [the rules for outputs](../where-saved-rows-are.md) found it, on the real programs. No release had it.

**How it showed.** A script added totals to a finished output. When the model named it again, they went to a cut.

**Cause.** The file was filled only up to its finished mark.

**Fix.** The first run that names it again takes it as it is, and notes that mark for later runs.

**Test.** `test/privileged/outputs/footer-cut-when-named-again.sh` failed before the fix.

**Cost.** A line in `NAME.kedge-marks`.

**Elsewhere.** If another rank of the run finished it last, before the latest checkpoint call, a file of another length is refused.
