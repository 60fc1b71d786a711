# `kedge reset --store ../store` deleted another job's checkpoints

Script: `test/privileged/store/dotdot-resets-other-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (a working directory reached by a link).

**How it showed.** `kedge reset --store ../store --yes` deletes every checkpoint and pin of another job, and leaves the store that `ls ../store` shows. Status 0.

**Cause,** by the finder's reading. store/name.go:63: `filepath.Abs` takes `..` off the shell's `$PWD`, and not as the kernel does. base/config/config.go:61 does the same.

**Fix.** `vfs.Abs` and `vfs.Real` start from the kernel's working directory, and follow a link before a `..`. A lint forbids `filepath.Abs`.

**Test.** The script, which fails on 0.5.0.

**Cost.** One `readlink` for each `..` in a path.

**Elsewhere.** Every call of `filepath.Abs` was replaced. See [One way to resolve a path](../paths.md).
