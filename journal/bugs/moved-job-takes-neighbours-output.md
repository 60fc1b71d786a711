# moved-job-takes-neighbours-output

Script: `test/privileged/outputs/moved-job-takes-neighbours-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** Job A's directory was renamed, and job B runs in a new one of the old name. Resuming A deletes B's open file. B saves on without its rows. Both exit with 0.

**Cause,** by the finder's reading. register.go:46 keeps the old paths; feed.c:80 joins and deletes any job's file; D hides it.

**Fix.** None has been tried yet, and the script is expected to fail.
