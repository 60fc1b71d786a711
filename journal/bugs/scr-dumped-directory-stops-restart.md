# A dump into a routed directory stopped an SCR job

Script: `test/e2e/scr/scr-dumped-directory-stops-restart.sh`, which failed before the fix. A model that tested a fix found this regression, which no release has.

**How it shows.** A rank is killed after a dump into its directory, outside any dataset. Every later `SCR_Init` failed.

**Cause.** A directory got no note from the agent.

**Fix.** At first the agent summed the sizes and times of the tree. Now [the launcher's name](../scr-loose-routes.md) says whose change it is, so the script runs under `kedge run`.
