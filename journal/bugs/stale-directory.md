# A failed call's files were saved with a later step

Script: stale-directory. A model that tested the client libraries found it.

**How it showed.** A call failed at step 100. The checkpoint of step 200 had one file of its own and one of step 100.

**Cause.** A failed call leaves its files for a second try. They were deleted only if asked for again by name, and never inside a directory.

**Fix.** A failed call gives its files a marker as their time, which any write replaces. Marked files go when their name or directory is asked for again, and all go when a call has another step.
Deleting a directory whole when it is asked for would also have taken files written for the new call.

**Test.** The script, which fails on 0.3.0. **Cost.** None.
