# A command under `kedge run` deleted saved checkpoints

Script: `test/privileged/launch/errand-trims-saved-checkpoints.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** A job had `--keep 5`. After `kedge run -- kedge verify` without that flag, step 3 of 5 was gone.

**Cause.** The agents' `--keep` replaces the last one.

**Fix.** An errand's agents get the one in the store log, unless `--agent` gives another.

**Cost.** One read of the log for each errand.
