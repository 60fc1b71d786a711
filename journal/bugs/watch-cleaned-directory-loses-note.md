# A script that cleaned its directory lost the start note

Script: `test/privileged/watch/watch-cleaned-directory-loses-note.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A cold start does `rm -rf restarts; mkdir restarts`, and crashes within its first set. The next launch of the same run is told to resume from the stump, which fails `--check`. Status 0.

**Cause,** by the finder's reading. The only memory of the first start is a file in the program's directory (watched/first.go:62).

**Fix.** A relaunch starts from the input that [the store records](../the-input-in-the-store.md), and moves all later labels aside.
