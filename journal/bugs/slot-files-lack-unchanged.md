# A slot that is named by its files loses the unchanged ones

Script: `review/slot-files-lack-unchanged`, which is open. The model that fixed `other-slot-loses-unchanged` found it.

**How it showed.** Under `--watch 'ckpt{slot}/*'`, a file of settings that was put there before the job was not saved, and the restore moved it aside. The job ended with 0 and a wrong result.

**Cause.** Only a directory that matches stands for its unchanged files. Where the pattern names files, a set has only those that were written for it.

**Why it is open.** No fix was built. The unchanged files could be saved here too, but each file that such a pattern names is meant to be a part of the set. Take a job that starts from an earlier run's slots,
and has a rank that is late or gives up its file. That rank's old file shows the same name, size and time as settings would. Today the program finds it missing. With the change it would be given two steps at once, with no sign of that.
