# linked-directory-called-lost

Script: `test/privileged/store/linked-directory-called-lost.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The newest checkpoint's directory is a link, which verify and restores follow. `recover` says that its files are not there, drops it from the list, and the job resumes from the one before.

**Cause,** by the finder's reading. store/directory.go:217 lists a link as a file.

**Fix.** None has been tried yet, and the script is expected to fail.
