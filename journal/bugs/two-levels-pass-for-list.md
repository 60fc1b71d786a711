# Files with two records and with one passed for a list

Script: `test/e2e/watch/two-levels-pass-for-list.sh`. A model found it, in an unreleased fix.

**How it showed.** A set had one NetCDF file with two records, and one with one. Sets whose writer died before its records were then saved, and pushed out the whole ones, with status 0.

**Cause.** The fix for [the last drifter](last-drifter-ends-job.md) took any count that was lower than another file's for a list that shrinks.

**Fix.** That fix is taken out, so its bug is open again.
