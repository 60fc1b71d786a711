# An SCR restart was refused its mesh and its input

Script: `scr-restart-routes-input.sh`. A model that reviewed the fixes to the SCR and VeloC libraries found it.

**How it showed.** With `SCR_CACHE_BYPASS=1`, a restart routed a mesh that the job had written as an output, or `input/state` beside
`step1/state`. The route failed without a word, and the job could not restart. It could with 0.3.0.

**Cause.** The guard against another step's file refused whatever any dataset had written, and every namesake of one of the rank's
files.

**Fix.** It refuses another checkpoint's file, and the namesake of a file outside the prefix, which is the case of a copied job. It
says so when it does.

**Tests.** The script, which failed before the fix.

**Cost.** A program that routes a file which only an earlier checkpoint wrote is still refused, and told to open it without routing.
