# spare-ignores-chmod

Script: `test/privileged/access/spare-ignores-chmod.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `chmod 600` of a running job's output, all later rows are still copied to a spare of mode 644, which stays after the job.

**Cause,** by the finder's reading. client/c/outputs/spare.c:15 takes the rights once, at the restore.

**Fix.** None has been tried yet, and the script is expected to fail.
