# A refused import had taken the job back

Script: `test/e2e/export/refused-import-takes-job-back.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** An export had an earlier checkpoint in it, and a damaged file in its main part. `kedge import --force` was refused, but the earlier one was by then the job's newest.

**Cause.** Each part was checked and committed in turn.

**Fix.** All parts are looked at before the first is committed. An import that is killed between two parts still leaves the earlier one, until it is run again with `--force`.
