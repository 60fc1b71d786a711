# The `--done` file was not put back

Script: `test/privileged/watch/watch-marker-not-put-back.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The `--done` file is neither saved nor made again. A program that resumes only from a marked set starts at 0 on new nodes, and is ended with 70 each time.

**Cause,** by the finder's reading. Markers are left out of a set's paths (watched/listing.go:76).

**Fix.** It is saved with its set, and put back if it is missing. It counts neither for the set's shape nor for `--check`.
