# A misspelt output repeated rows

Script: `test/privileged/outputs/misspelt-output-repeats-rows.sh`. A model found it, in an unreleased fix.

**How it showed.** `--output mean` was accepted for a model that writes `means`. After a crash that file had a row twice, with status 0.

**Cause and fix.** The fix for [a late first row](late-first-row-refused.md) accepted any missing file. It is taken out.
