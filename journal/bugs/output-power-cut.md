# A checkpoint was durable before its output was

Script: output-power-cut. A model that tested the client libraries found it.

**How it showed.** A program appended 40 MiB, flushed, and waited until its checkpoint was durable. The output's file system then lost power. The file had 1 MiB, and every restore failed.

**Cause.** The sync ran in a detached thread, and neither the commit nor `kedge_close` waited for it. The file's entry in its directory was never synced.

**Fix.** The snapshot becomes complete only when the syncs have returned; see ../the-clerk.md. They include the directory of a new file, and a file that was withdrawn or rotated since the last call.

**Test.** The script, which fails on 0.3.0.

**Cost.** Saving takes longer by the sync. A call that finds the last sync still running waits `max_stall` for it, and is then skipped.
