# Small sets that were only a header were saved

Script: `test/e2e/watch/small-recordless-sets-saved.sh`. A model found it on the real programs, before any release. The fix for [sets that were only a header](recordless-sets-push-out-whole.md) missed it, and 0.7.0 did not have it.

**How it showed.** A column model's writer was killed before its record. The files were saved as the newest checkpoints, and the job ended with 0.

**Cause.** A file passed for an empty list if its record was no larger than its header. A namelist among the attributes made the header the larger.

**Fix.** The variables' shapes decide. A file has fields if a record has more than three numbers of any variable, or a text of more than 256 characters. Leaving the attributes out of the header's size was the other choice, but the answer would still have depended on the lengths of names.

**Cost.** A list with a wider column needs a command as its check if it can become empty, as in 0.7.0. The refusal says so. A box model with at most three numbers in each variable still looks like a list, so its sets are saved, and [the last whole one is pinned](unfilled-sets-push-out-whole.md).
