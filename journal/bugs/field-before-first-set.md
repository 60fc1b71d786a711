# Field before first set

Script: review/field-before-first-set. A model that tested the second round of fixes to watched sets found it.

**How it showed.** A program that writes plots into its step directories, and crashes before its first restart set, cannot start again without kedge reset.

The bug is open.
