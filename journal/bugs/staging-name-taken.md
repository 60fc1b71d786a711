# Another user could take the name of the staging directory

Script: `test/privileged/access/staging-name-taken.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Another user makes `/dev/shm/kedge-UID`. A watched job cannot resume on that node, and gives up with 70.

**Cause.** client/c/regions/files.c:74-78 has one name, unlike `UserDir`.

**Fix.** The rank tries eight names, as for the sockets, and the agent sweeps all that are its user's.

**Test.** The script, which failed before the fix.

**Cost.** None.
