# A saved set that was replaced by a rename went unnoticed

Script: `test/privileged/watch/watch-replaced-saved-set-unnoticed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A saved set that is written again by rename gives 0, not 70. The next run gets the earlier bytes and a wrong result. A file that is added to a saved set goes unnoticed too.

**Cause,** by the finder's reading. A new inode, or a smaller size, is excused (watched/reopened.go:19).

**Fix.** The bytes are compared whatever the inode. A smaller file may have been packed, so it counts only for the job's final set. A file that is added to a saved set is still allowed, since scripts add plots there. A restore moves it aside and says so.
