# staging-name-taken

Script: `test/privileged/access/staging-name-taken.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Another user makes `/dev/shm/kedge-UID`. A watched job cannot resume on that node, and gives up with 70.

**Cause,** by the finder's reading. client/c/regions/files.c:74-78 has one name, unlike `UserDir`.

**Fix.** None has been tried yet, and the script is expected to fail.
