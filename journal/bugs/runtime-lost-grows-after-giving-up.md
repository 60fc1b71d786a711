# The runtime lost kept growing after `kedge run` gave up

Script: `test/privileged/store/runtime-lost-grows-after-giving-up.sh`. A model found it in 0.5.0, in a browser.

**How it showed.** It grew from 21 to 55% in two minutes.

**Cause.** The account for relaunches stayed open until the job worked again.

**Fix.** It closes once `kedge run` has been silent for 3 s with no ranks up. If the same one speaks again, that time goes back to relaunches.

**Test.** The script, which loads the page in Chromium, and fails on 0.5.0.

**Cost.** None.

**Elsewhere.** Without `kedge run`, nothing says that nobody will relaunch, so that time still counts as lost. So it does under a new leader that has never heard that command.
