# A restart from `persistent` claimed to restore regions that it did not have

Script: `veloc-persistent-skips-regions.sh`. A model that tested the connectors found it.

**How it showed.** With an empty store, the file came from step 3, memory stayed at step 0, and every call succeeded.

**Cause.** Only the routed file is copied there, and recovering an empty list of regions succeeded.

**Fix.** `VELOC_Recover_*` and `VELOC_Restart` fail if they would fill a protected region from a routed file's link, and name the
store as the way on. Copying the regions there too would add a second format for what the store already holds.

**Tests.** The script.

**Cost.** Such a program cannot restart without its store.
