# A moment of 503 ended `kedge run` before its launch

Script: `test/privileged/stalls/s3-slowdown-ends-run.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** On one machine, under a second of 503 SlowDown ends `kedge run` with status 8 before its launch.

**Cause,** by the finder's reading. launch/store.go:67-71 blames the store only if it is still down, or if the error is a directory's `PathError`.

**Fix.** A bucket that does not answer gives an `fs.PathError`, as a directory does, and `store.Caused` goes by that.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** An error that was turned into text on its way still needs the store to be down when it is asked again.
