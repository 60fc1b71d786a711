# A stranger's pipe in a shared directory stopped the saves

Script: `test/privileged/access/strangers-directory-stops-saves.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** In a `--dir` of mode 1777, another user made a named pipe `store-mine/durable`. The job's disks went out of use within a minute.

**Cause.** The survey of other jobs' directories read their lists whoever owned them, while it held the lock that writes need.

**Fix.** The one function that lists other jobs' directories returns only the user's own, so no caller can look into a stranger's.
