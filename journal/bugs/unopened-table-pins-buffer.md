# One call that the agent could not read ended all saves

Script: `test/privileged/stalls/unopened-table-pins-buffer.sh`. A model saw it by reading, and another repeated it.

**How it showed.** An agent under `--memory` was out of descriptors for one plain call. The next call, a required one, found no room in 30 s.

**Cause.** The rank had taken its buffer without asking. With no table, the agent could not see the snapshot end, and kept the buffer until the rank's process did.

**Fix.** The rank's next checkpoint call frees it too, since a rank ends one snapshot before it begins another.

**Test.** The script, which failed before the fix.

**Cost.** None. The buffer of a rank that has lost its connection still stays until its process ends.
