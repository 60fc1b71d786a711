# Packing old sets anew ends the job with 70

Script: review/old-sets-repacked. A model that tested the second round of fixes to watched sets found it.

**How it showed.** A script compressed its older sets under their own names after the model had finished. Release 0.3.0 exited with 0.

**Cause.** [A second phase that counts from 1 again](old-directories-rewritten.md) makes the same writes, and then the last set is in no checkpoint.

**Fix.** The bug is open. A new inode or a smaller size would tell the two apart only for some programs, and a wrong guess reports an unsaved result as
durable. So the refusal stays, and now names the way on: pack after `kedge run` has ended, or under other names.

**Test.** The script, as an expected failure.

**Cost.** Such a script needs that change. Its last set is saved all the same.
