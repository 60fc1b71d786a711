# Two processes restored into one directory

Script: `test/privileged/files/files-two-ranks-one-directory.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Two processes restore into one directory (no `%d`, and the storage is now shared). One part wins, the restore gives 0, and the next saves push out every checkpoint that had the other.

**Cause,** by the finder's reading. Nothing checks that the ranks' directories differ (internal/ops/archive/files.go:193). The note has no rank.

**Fix.** Each process enters its rank beside the directory before the restore, and looks afterwards. If there are two [whose parts differ](files-shared-directory-refused-late.md), both fail and nothing is replaced.
