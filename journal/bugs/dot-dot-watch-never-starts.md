# dot-dot-watch-never-starts

Script: `test/privileged/store/dot-dot-watch-never-starts.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** From such a directory, `--watch '../out/r.{step}'` never starts the program, makes a stray `out` beside the link, and gives 70.

**Cause,** by the finder's reading. The note is written through `store.Open`, and read by its relative name.

**Fix.** None has been tried yet, and the script is expected to fail.
