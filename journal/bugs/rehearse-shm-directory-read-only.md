# A rehearsed job could not write in its directory in /dev/shm

Script: `test/privileged/rehearse/rehearse-shm-directory-read-only.sh`.

A model found it. The class is PROMISE, and the trigger is plain use. It is a regression from c73aa478: 0.5.0 says EXACT.

rehearse.md lets a rehearsed job write in `/dev`, and a sound job must get 0. A job with scratch files in `/dev/shm/$USER` now gets 70 and "THE JOB FAILS: it said ... Read-only file system" if that directory exists, as it does after the job has once been run for real. Without the directory, the same job is EXACT.

`ownSharedMemory` in internal/launch/rehearse/shm.go mounts every entry of the real `/dev/shm` read-only. An overlay, or new directories with only the old files mounted in them, would let the job write and still lose that at the kill.

**Fix.** Each leg gets an overlay on the machine's `/dev/shm`, in place of read-only mounts.

**Test.** The script, which failed before the fix.

**Cost.** None.
