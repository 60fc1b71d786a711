# One directory stopped all deletion

Script: `one-directory-stops-deletion`. A model that tested the control plane found it.

**How it showed.** After one old checkpoint's directory was write-protected, no later one was deleted, and status said that nothing became durable.

**Cause.** A sweep began with the oldest directory, and ended at its first error.

**Fix.** It goes on, and returns the directories that it had to leave. The leader keeps only their tombstones, reports them once in an `undeleted`
event, and tries them again at later sweeps.

**Test.** The script.

**Cost.** None.
