# watch-cleaned-directory-loses-note

Script: `test/privileged/watch/watch-cleaned-directory-loses-note.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A cold start does `rm -rf restarts; mkdir restarts`, and crashes within its first set. The next launch of the same run is told to resume from the stump, which fails `--check`. Status 0.

**Cause,** by the finder's reading. The only memory of the first start is a file in the program's directory (watched/first.go:62).

**Fix.** None has been tried yet, and the script is expected to fail.
