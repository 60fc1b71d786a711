# A relaunch let other users read private sets

Scripts: private-directory-opened and aside-directory-opened. A model that followed up the testers' leads found both.

**How it showed.** A program hid its files in directories of mode 0700. After a crash, another user could read the set that had been moved aside, or the one that had been put back.

**Cause.** Kedge made directories with the mode that the umask allows.

**Fix.** Every directory that Kedge makes for a job's files has mode 0700: the one for files moved aside, those of a restored set, a pattern's fixed directory, and the parent of a `kedge files` directory. Storing the directories' modes was the other option. It would have left old checkpoints open, and it says nothing of a fixed directory that Kedge makes before the program does.

**Test.** Both scripts.

**Cost.** A directory that Kedge had to make is closed to the user's group too, until the user opens it.
