# A directory that was made early kept every set from being saved

Script: renamed-directory-output. A model that checked the fixes to watched sets found it.

**How it showed.** A script made `RESTART`, ran the model, and renamed the directory. With `--output`, no set was saved. Release 0.3.0 saved them.

**Cause.** The fix for sets that are renamed into place took the directory's birth for the set's.

**Fix.** A renamed directory's set begins with its oldest file, not counting links to inputs and to earlier sets' files.

**Test.** The script.

**Cost.** Each file gets one `statx`. Where the file system keeps no times of birth, the directory still counts. An output that grows between
the writing of the files and the rename still keeps the set from being saved, since that looks the same as a set written in the background.
