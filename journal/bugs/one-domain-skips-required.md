# A required call was skipped behind a first long save through the store

Script: `one-domain-skips-required`. A model found it.

**How it showed.** A job in one rack saves through the store. If its first drain took longer than `--attempt-deadline`, a required call that was made meanwhile was skipped.

**Cause.** The drain's progress did not count for the calls that queued behind it.

**Fix.** It does, by the rule of [pin-in-queue-skips-required](pin-in-queue-skips-required.md).

**Test.** The script.

**Cost.** None.
