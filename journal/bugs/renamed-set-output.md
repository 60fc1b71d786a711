# A renamed set was taken to be written in an instant

Script: renamed-set-output. A model that tested the launcher found it.

**How it showed.** A thread wrote the set under a temporary name while the model appended three steps. After a crash they were there twice.

**Cause.** Temporary files were followed only for patterns with no label, and one from another directory never.

**Fix.** Every set begins when its temporary file was made. If that was out of sight, the file's time of birth must not precede the output's last
write. Where the file system has no such time, the set is refused, with the advice to write in the watched directory. Renames are matched by the
kernel's cookie.

**Test.** The script and `TestAnOutputThatGrowsDuringASetIsNoticed`.

**Cost.** One `statx` for each file that comes from elsewhere, in jobs with `--output`.

**Not covered.** A file that gets its name by a link, and not by a rename, still counts as written at that moment.
