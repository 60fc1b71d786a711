# Jobs in one directory failed each other's launches

Script: neighbour-fails-launch. A model that tested the second round of fixes to watched sets found it.

**How it showed.** Of eight watched jobs that started together in one directory, five gave up. Release 0.3.0 finished them all.

**Cause.** A launch deleted every scratch file in its directories. The new fence took a missing sign to mean that a later launch had taken over.
A neighbour's held links and half-restored files were deleted in the same way.

**Fix.** Each scratch name has a hash of the store's name and one of the absolute restart patterns. A launch deletes a file if either hash is its own,
or if the name has none. The store alone would not do: it may go by another name at the next launch, which must still fence the last.

**Test.** The script and `TestALaunchClearsOnlyItsOwnJobsScratchFiles`.

**Cost.** A launch that changes both the store's name and the patterns neither clears nor fences the one before it.
