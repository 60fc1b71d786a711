# An output that was moved between two checkpoints was never synced

A model found it in 0.5.0, on the real programs.

**How it showed.** An output is begun, withdrawn and moved between two checkpoints. It is never synced, and is empty after a power cut, though a later checkpoint is durable. (ext4 needs `noauto_da_alloc` to show it.)

**Cause.** The clerk opened it by its old name, and took a missing file for a synced one.

**Fix.** The clerk opens each file when it is named, and syncs it and the directory that it has moved to. With no descriptor to spare, it syncs the file system. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/archived-month-never-synced.sh` failed before the fix.

**Cost.** None is known.

**Elsewhere.** A restore opens its file in the same way.
