# `kedge files restore --delete ../restart` deleted a file elsewhere

Script: `test/privileged/store/dotdot-deletes-other-directory.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (the same) See [dotdot-resets-other-store](dotdot-resets-other-store.md)..

**How it showed.** `kedge files save ../restart` saves another directory, so the model's state is in no checkpoint. `files restore --delete` then deletes a file of the user's there. Both runs give 0.

**Cause,** by the finder's reading. ops/archive/guard.go:31, the same call. See [dotdot-resets-other-store](dotdot-resets-other-store.md).

**Fix.** `vfs.Abs` and `vfs.Real` start from the kernel's working directory, and follow a link before a `..`. A lint forbids `filepath.Abs`.

**Test.** The script, which fails on 0.5.0.

**Cost.** One `readlink` for each `..` in a path.

**Elsewhere.** Every call of `filepath.Abs` was replaced. See [One way to resolve a path](../paths.md).
