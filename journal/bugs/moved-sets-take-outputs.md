# Moving the sets cut the log's saved rows

Script: `test/e2e/watch/moved-sets-take-outputs.sh`. A model found it on the real programs, before any release. It came with the fix for [branches](branch-of-example-refused.md).

**How it showed.** The sets and the log shared a directory, and the user moved only `--watch`. The next leg ended with 0, and the log had only its rows.

**Cause.** A checkpoint's paths were mapped by their directory, so the log's mark moved with the sets. Two patterns that moved apart both went to one place.

**Fix.** Each file of a set follows its own pattern. An output or a `--done` file stays where the launch still names it, and otherwise follows the sets. `TestEachFileOfACheckpointFollowsItsOwnPattern` has the other cases.

**Cost.** None.
