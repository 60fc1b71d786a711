# `kedge files` saved another directory than the model wrote

Script: `test/privileged/store/dot-dot-behind-link.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** In a working directory that was entered through a symbolic link, `kedge files restore` and `save ../restart` work on a directory beside the link, and the model on the real one. The save is confirmed and durable, but has none of the round's work, and the next restore deletes that work. All runs give 0.

**Cause,** by the finder's reading. `filepath.Abs` joins `$PWD` and drops `..` by its text: internal/ops/archive/guard.go (`locate`).

**Fix.** `vfs.Abs` and `vfs.Real` start from the kernel's working directory, and follow a link before a `..`. A lint forbids `filepath.Abs`.

**Test.** The script, which fails on 0.5.0.

**Cost.** One `readlink` for each `..` in a path.

**Elsewhere.** Every call of `filepath.Abs` was replaced. See [One way to resolve a path](../paths.md).
