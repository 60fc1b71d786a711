# A restored directory lacked its sticky bit, and a link its time

Script: files-drops-sticky-bit. A model that tested the clients and connectors found it.

**How it showed.** After `kedge files restore`, a directory of mode 1777 had mode 777, and each symbolic link had the time of the restore.

**Cause.** Both were saved, but the restore masked the bit out, and skipped links since Go's `Chtimes` follows them.

**Fix.** The restore sets both. It still drops the setuid bit, which an imported checkpoint could otherwise plant.

**Test.** The script. **Cost.** None.
