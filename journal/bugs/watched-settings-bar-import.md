# An import got the model's settings

Script: `test/e2e/export/watched-settings-bar-import.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** With `watch` in the file of settings, `kedge run -- kedge import` was refused three times for a job that was not running, and gave 70.

**Cause.** An import saves, so it is no errand, and only errands had the model's settings dropped.

**Fix.** An import drops them too, and its agents get the job's `--keep`.
