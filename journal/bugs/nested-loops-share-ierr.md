# Two Fortran set-ups with one key and one ierr

Script: `test/e2e/set-up/nested-loops-share-ierr.sh`, which is open. A model wrote it for what [an earlier fix](nested-same-key-is-skipped.md) has left.

**How it shows.** The inner loop's body is skipped, and no call fails.

**Why it is open.** The library gets four calls with equal arguments, and the same field between each two. So it does from a right subroutine with one set-up that is called twice. Fortran has no macro for a call's line that every compiler expands. Return addresses would not do either: a compiler that copies a loop's condition gives two right loops in turn the same pattern.
