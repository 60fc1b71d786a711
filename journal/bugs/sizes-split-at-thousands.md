# A comma after the thousands made two sizes

Script: `test/e2e/launch/sizes-split-at-thousands.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** `--sizes 1,008` ran the job on 8 ranks, with status 0.

**Cause.** Lists were cut at commas, and leading zeros were dropped.

**Fix.** Any list of numbers refuses three digits that begin with a zero and follow a comma. That leaves `1,536`, so `--sizes` also refuses three digits that are over eight times the size before them. Whoever means both sizes puts the larger first.
