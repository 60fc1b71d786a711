# A crash in the first VeloC checkpoint stopped the job for good

Script: `veloc-crash-in-first-checkpoint.sh`. A model that tested the connectors found it.

**How it showed.** Some ranks had linked their first file when another died. Every relaunch took those links for a campaign that
it had failed to restart.

**Cause.** A file that replaces nothing is linked before its checkpoint is saved.

**Fix.** The note says whether the checkpoint is known to have been saved, and only such a link, or one with no note, shows a
campaign.

**Tests.** The script.

**Cost.** One more note is written in that case.
