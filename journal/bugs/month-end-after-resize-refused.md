# A job that resumes on more ranks gives up if it finishes an output before its first save

A model found it in 0.5.0, on the real programs.

**How it showed.** A job resumed on three ranks for two, restored last month's output, and dropped it. Each save was refused, since no rank had that array.

**Cause.** The leader excused a missing output only on fewer ranks.

**Fix.** It does so too if some rank has finished an output.

**Test.** `test/privileged/outputs/month-end-after-resize-refused.sh` failed before the fix.

**Cost.** The leader cannot read which one, so such a job may also leave another unnamed. That file stays.

**Elsewhere.** On the same layout, each rank judges for itself.
