# A set lost its empty directories

Script: `test/privileged/watch/watch-empty-directory-lost.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A set comes back on new nodes without its empty directories. A program that lists one fails in every launch, from every checkpoint.

**Cause,** by the finder's reading. Only files and links are listed (watched/listing.go:46).

**Fix.** The record lists a set's directories, and a restore makes them. Their names are checked like the files'.
