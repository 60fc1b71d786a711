# A file named like a cut was left out of its set

Script: `test/privileged/watch/watch-file-named-like-a-cut.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `set.1/mesh.cut-0` is silently left out of the durable checkpoint.

**Cause,** by the finder's reading. `isOurs` goes by the name alone (watched/pattern.go:128).

**Fix.** Such a name is Kedge's only if a list of cuts for that output lies beside it.
