# A program that mapped its restart file was said not to read it

Script: mapped-set-called-unread. A model that checked the fixes of the rehearsal found it. No release had it.

**How it showed.** A correct program mapped its restart file and kept the mapping. The rehearsal gave 22, and each relaunch pinned a checkpoint.

**Cause.** The watcher learns of readers from inotify, which tells of a mapping only when it ends.

**Fix.** The watcher also looks for the restored files among the mappings of the program's processes. It goes by directory and inode, since the next set may
have taken the name by then. A shared writable mapping does not count, because a program that starts over may write a slot through one.

**Test.** The script. **Cost.** A look at `/proc` when the first set of a launch is due. At each launch, every node also looks up as many as 128 shared restart files, once each.
