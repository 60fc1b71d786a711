# In a linked directory, a set's link to itself failed the job

Script: `test/privileged/watch/watch-link-in-linked-directory.sh`.

A model found it, on the real programs at 02dcd426. Its class is PROMISE, and its trigger is unusual. It is a regression of e38f9954; release 0.5.0 saves the set.

**Promise.** A closed set is saved, and a job that worked with release 0.5.0 still works.

**What the user sees.** The script makes `ln -s "$PWD/dump.1" restart.1`, and both names are watched. The job exits with 70, since `restart.1 is a link to the directory ..., whose files would not be saved`.

**Cause.** `isInSet` in internal/launch/watched/inspect.go compares results of `vfs.Abs` by their text. A relative pattern now starts from the real directory, while a path made with `$PWD` keeps the link.

**Fix.** A link's target and the patterns' directories are compared by their real paths.
