# An SCR checkpoint swept away the job's store

Script: `scr-sweeps-the-store.sh`. A model that reviewed the fixes to the SCR and VeloC libraries found it.

**How it showed.** The store lay in the directory that the checkpoints route. The first checkpoint moved its files to `.kedge-kept`.
With 0.3.0 the job worked.

**Cause.** The sweep spared only the prefix, the working directory and names that begin with `.kedge-`.

**Fix.** It also passes over the directory that `KEDGE_STORE` names.

**Tests.** The script, which failed before the fix.

**Cost.** None.
