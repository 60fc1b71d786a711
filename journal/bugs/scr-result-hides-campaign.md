# An SCR job's result hid its campaign

Script: `scr-result-hides-campaign.sh`. A model that reviewed the fixes to the SCR and VeloC libraries found it.

**How it showed.** A job ended with an output at its checkpoint's paths. Launched with an empty store, it started afresh and
replaced that result. Release 0.3.0 refused.

**Cause.** The prefix showed a campaign only while the table had a checkpoint's entry, and the output had replaced them all.

**Fix.** Placing a checkpoint also enters the prefix itself, which no output routes under that key.

**Tests.** The script, which failed before the fix.

**Cost.** One more line in the table.
