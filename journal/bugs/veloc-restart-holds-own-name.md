# A VeloC model with two names could not resume

Script: `test/e2e/veloc/veloc-restart-holds-own-name.sh`. A model found it, in an unreleased fix.

**How it showed.** A model with a small name and a large one ran out of memory or descriptors at each resume, and ended with 70.

**Cause and fix.** The fix for [a lost checkpoint](veloc-cannot-save-after-lost-checkpoint.md) had each rank hold all names from the restart on. It is taken out, so that bug is open again.
