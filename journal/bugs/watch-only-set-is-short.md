# A job's only set is saved though it is cut short

Script: `test/privileged/watch/watch-only-set-is-short.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A job's only set is cut short, and becomes durable. The next run ends with 0 and a wrong result.

**Cause,** by the finder's reading. whole.go:85: the only set has nothing to be judged by.

**Still open.** A limit on the size of files that the job inherits is now noticed. This program sets its own, and has exited by the time of the save, so its file is the same as that of a right program with a smaller array. Refusing an only set that has no `--check` would close it, but would end every job that writes one restart at its end with 70 and no checkpoint. Doubting sizes that are whole blocks would do that to most raw arrays. Neither was built.
