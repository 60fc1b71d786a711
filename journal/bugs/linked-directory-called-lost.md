# `kedge recover` called a checkpoint behind a link lost

Script: `test/privileged/store/linked-directory-called-lost.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The newest checkpoint's directory is a link, which verify and restores follow. `recover` says that its files are not there, drops it from the list, and the job resumes from the one before.

**Cause,** by the finder's reading. store/directory.go:217 lists a link as a file.

**Fix.** A listing follows links, as reads do. A sweep deletes Kedge's files behind the link, and leaves the link.

**Test.** The script, which fails on 0.5.0.

**Cost.** One `stat` for each link in a listing.

**Elsewhere.** The fix is in the one function that lists a directory store.
