# A watched pattern with `..` never started its program

Script: `test/privileged/store/dot-dot-watch-never-starts.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** From such a directory, `--watch '../out/r.{step}'` never starts the program, makes a stray `out` beside the link, and gives 70.

**Cause,** by the finder's reading. The note is written through `store.Open`, and read by its relative name.

**Fix.** `vfs.Abs` and `vfs.Real` start from the kernel's working directory, and follow a link before a `..`. A lint forbids `filepath.Abs`.

**Test.** The script, which fails on 0.5.0.

**Cost.** One `readlink` for each `..` in a path.

**Elsewhere.** Every call of `filepath.Abs` was replaced. See [One way to resolve a path](../paths.md).
