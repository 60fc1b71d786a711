# Of several files that had one name between two checkpoints, only the first was synced

A model found it by looking for the same mistake again.

**How it showed.** A model wrote, withdrew and archived three files of one name, and then saved. After a power cut, the later two were empty.

**Cause.** [The clerk holds one descriptor for each name](archived-month-never-synced.md).

**Fix.** When the name is given again, the clerk syncs the file that it holds, and opens the new one.

**Test.** `test/privileged/outputs/rotated-output-never-synced.sh` failed before the fix.

**Cost.** That call waits for the sync.

**Elsewhere.** A restore opens its file by the same function.
