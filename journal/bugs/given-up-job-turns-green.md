# A job that had given up turned green when its store froze

Script: `test/privileged/store/given-up-job-turns-green.sh`. A model found it in 0.5.0, in a browser.

**How it showed.** CRITICAL became "OK, no run" within 5 s.

**Cause.** A notice that could not be read was taken for none.

**Fix.** A command that keeps looking holds on to a notice which says that the job stands still. Otherwise the state is `unknown`, and so is the level unless something else is wrong.

**Test.** The script, which loads the page in Chromium, and fails on 0.5.0.

**Cost.** `kedge status --json` can give that level while a leader answers.

**Elsewhere.** `kedge ensemble` already reports such an error.
