# Two spellings of one directory cost a job its input

Script: `test/privileged/watch/watch-two-spellings-first-start.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With `--watch "$PWD/r.{step}"` and `--output 'log=...'` in one directory, the very first launch moves the user's input set aside. The job starts cold and ends with 0. No fault is needed.

**Cause,** by the finder's reading. `dirs()` tells directories apart by their text (watched/pattern.go:221). The second spelling reads the note that the first has just written, and takes the input for the job's own work (watched/first.go:62).

**Fix.** Patterns that name one directory get one spelling when they are compiled, and a restored record is put in that spelling. A `..` after a link now means what it does to the kernel.
