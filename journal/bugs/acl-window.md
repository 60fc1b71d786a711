# Under an inherited ACL, the file that got the cluster's key was briefly open to the group

Script: `test/privileged/store/acl-window.sh`.

**Found by** a model, as a tester.

**Class.** It is SECURITY. The trigger is unusual: the user has made the store's directory open to a group, and its ACL overrides the mode of new files, as one of NFSv4 can. This is the lead acl-window.

**Promise.** Promise 10 says that only the job's owner can read, write or control its checkpoints.

**How it shows.** On the tests' imitation of such a file system, with a slow chmod, the temporary file that becomes `credentials.pem` can be read by the group, in a directory that the group can enter. It is empty then, but a descriptor that was opened at that time would outlast the chmod. The script checks only modes and the inode, and opens nothing as another user.

**Cause.** `createFile` in internal/store/directory_write.go makes the file beside its final name, and restricts it afterwards.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Make the temporary file of a secret inside a directory that is already closed, such as `log`, and link it into place.

**Fix.** If a new file at the top of the store comes out open to others, it is replaced, while still empty, by one that was made inside a closed directory. To make every such file there would undo the choice of brick on which an exclusive link depends in GlusterFS.

**Test.** The script, which failed before the fix.

**Cost.** About eight more calls for each such file, on those file systems only.
