# A rehearsal hid repeated rows by taking their file away

Script: `test/e2e/rehearse/rehearse-withholding-hides-repeated-rows.sh`. A model found it, as a tester.

**How it showed.** A watched model appends to `hist.STEP`, which `--compare` names and `--output` does not. With two sets, the verdict was `EXACT`, though a real resume repeats rows.

**Cause.** The only resume did without that file, and so wrote it afresh.

**Fix.** [What `--compare` names is never withheld](rehearse-withholds-z500.md).

**Test.** The script failed before the fix.

**Cost.** None more. Such a file that no flag names is still withheld, so only a trial with a second kill shows its repeated rows.
