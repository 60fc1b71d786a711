# Diskless nodes skipped every call when the only disk hung

Script: `core/sick-disk-diskless-partners`. A model that tested the fixes to the leader found it.

**How it showed.** One node had a disk, and two were `--diskless`. The disk hung, and every call was skipped with "no disk can take the copy", though the store was well.

**Cause.** A diskless node gave a call up as soon as its partner could not sync it, before the leader could [turn to the store](cut-off-rack-stops-saving.md).

**Fix.** It does so only if that disk is full.

**Test.** The script.

**Cost.** Each such save takes half of `--attempt-deadline` and a drain.
