# What a script appended to an output went to a deleted file

Script: `test/bugs/review/piped-output-lost.sh`. A model that tested the second round of fixes to `kedge run` found it. It came with [the renewal of outputs](thawed-rank-appends.md), and was never released.

**How it showed.** A script ran `{ ./model | cat; } >>history`, and the model protected that file. After a killed `kedge run`, the second run ended with status 0, but its steps were in no file.

**Cause.** The restore put a copy in the file's place unless the rank itself had it open. It did not see the script's descriptor.
