# readonly-leaks-disk

Script: `readonly-leaks-disk`. A model that tested the node's data path found it.

**How it showed.** After a disk had been read-only for six checkpoints, the node had 161 MiB of files under a cap of 130 MiB, and all saving
stopped until its agent was restarted.

**Cause.** Five places deleted or renamed a file and, if that failed, forgot it. Some left it charged to the cap for good, and some not at all.

**Fix.** All deletions go through `Disk.discard`. A file that will not go is listed and charged, and is tried again before any file grows, and
every 10 s. Comparing the directory with the holdings was the other option. It races with every file in the making, and a mistake there deletes a copy.

**Tests.** The script, and `TestAFileThatCouldNotBeDeletedIsTriedAgain`.

**Cost.** None.
