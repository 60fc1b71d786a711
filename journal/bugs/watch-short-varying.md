# A stump passed among files of varying size

Script: watch-short-varying. A model that tested the limits in the manual found it.

**How it showed.** The restart file grew by a thousandth in each set. One was given up after 1 kB of 1 MB, and the job was restarted from it.

**Cause.** Once two sizes had differed, the file was marked as varying for good, and only an empty one was doubted.

**Fix.** Each file has its sizes in the last eight sets. A varying file is doubted if it falls below the least of them by four times their spread, but
by no less than an eighth, and always below half. See ../sets-in-doubt.md.

**Test.** The script, the story "a stump among growing files" and `TestOnlyWholeSetsOfGeneratedProgramsAreTrusted`.

**Cost.** A set that really shrinks so far is passed over twice.
