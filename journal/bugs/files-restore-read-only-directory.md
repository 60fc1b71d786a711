# A read-only subdirectory ended every relaunch

Script: files-restore-read-only-directory. A model that tested the connectors found it.

**How it showed.** `kedge files restore --delete` restored the directory, could not delete the old one, and failed. The job was given up.

**Cause.** Nothing can be removed from a directory without the right to write to it.

**Fix.** The old directories are made writable first. If they still cannot go, the command says where they are, and succeeds.

**Test.** The script.

**Cost.** None.
