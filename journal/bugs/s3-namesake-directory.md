# `kedge files` saved another job's directory

Script: `s3-namesake-directory.sh`. A model saw it by reading, and the script confirmed it. No release had buckets.

**Cause.** The note beside a directory had the store's name, which may leave the server to the environment. Every store counts its IDs from the same start, so `--after` matched too.

**Closed.** The note also has the bucket's location, by which the store itself is told from a copy. So a new address needs `known-as`, or a restore.
A note from before the first checkpoint goes without. There the safe side is to take it for the job's own, or an unfinished launch's files would pass for input.
