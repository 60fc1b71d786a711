# archived-month-never-synced

Script: `test/privileged/outputs/archived-month-never-synced.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** An output is begun, withdrawn and moved between two checkpoints. It is never synced, and is empty after a power cut, though a later checkpoint is durable. (ext4 needs `noauto_da_alloc` to show it.)

**Cause,** by the finder's reading. survey.c:69 opens it by its old name, and takes ENOENT for synced.

**Fix.** None has been tried yet, and the script is expected to fail.
