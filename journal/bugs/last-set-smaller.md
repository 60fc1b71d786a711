# A job whose last set was smaller could never finish

Script: last-set-smaller. A model that checked the fixes to watched sets found it.

**How it showed.** LAMMPS deleted atoms before its last set. Each run ended with 70, and the next moved that set aside and wrote it again.
Release 0.3.0 did that to sets of a steady size, and the newer rules also to those whose size varies.

**Cause.** Only later sets could show that a short one was whole, and the last has none.

**Fix.** Such a set is saved in doubt. The checkpoint before it is pinned, the status is still 70, and `kedge unpin` accepts it.

**Test.** The script.

**Cost.** If the set is a stump, the next launch waits for `kedge rollback`. A last set is still refused if it lacks a file, has an empty one,
or lacks over an eighth of a file that never varied, since a full disk is then far more likely.
