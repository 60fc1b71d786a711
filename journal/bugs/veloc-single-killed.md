# A killed VELOC_Init_single job could not restart from `persistent`

Script: `veloc-single-killed.sh`. A model that reviewed the fixes to the SCR and VeloC libraries found it.

**How it showed.** Each version had a file of its own. After a kill, a launch with an empty store found no version, though the
earlier ones were whole. With 0.3.0 it restarted.

**Cause.** A lone process takes only a version that it has noted as saved, which it does at its next call, and it tried only the
newest.

**Fix.** Lone processes pass over any version that none of them has noted as saved. They all list one directory, so they agree.

**Tests.** The script, which failed before the fix.

**Cost.** Such a restart is one version behind where 0.3.0's was.
