# An output that was moved aside on a full disk did not come back

Script: `full-disk-loses-moved-output.sh`. A model that tested [the fix for copied directories](copied-job-loses-moved-output.md) found it.

**How it showed.** A restore renamed an output, had no room to note that, and failed. After a roll forward the job began the file anew, and finished without its earlier steps.

**Cause.** The rename came before its line in the list of cuts. A kill between the two did the same.

**Fix.** The `moved` line comes first. It counts if the cut's file has bytes, since that is empty until the rename. To rename the file back after a failure would not have covered a kill.

**Tests.** The script, and `TestAMoveThatWasCutShortLosesNothing`.

**Cost.** A move that fails leaves an empty `NAME.cut-N`.
