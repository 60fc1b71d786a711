# In a copy of the job's directory, an output that was moved aside did not come back

Script: `copied-job-loses-moved-output.sh`. A model that tested the operator's tools found it. 0.3.0 has the same rule.

**How it showed.** A rollback moved two outputs aside. The directory was copied, and the job was rolled forward. It finished with 0, and without those files.

**Cause.** A missing file comes back only if Kedge moved it, and not if the user archived it. Only the inode told those apart, and a copy has other inodes.

**Fix.** The list of cuts now says which cut took a whole file, and a mark has that list's length. So a file comes back if Kedge moved it after the mark was taken.
To note the inode in the list was rejected, since the copy can also come between the mark and the move. The `renew` line, which followed the inode through a restore's own copy, is gone.

**Tests.** The script, and `TestAnOutputComesBackInACopyOfItsDirectory`.

**Cost.** A mark has one more integer, and takes one more `stat`. Release 0.3.0 skips the new line.

**Not covered.** A move that release 0.3.0 made is still known only by its inode.
