# An error with a Latin-1 path made `kedge run` panic

Script: `test/privileged/launch/latin1-name-panics-launcher.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** In a Latin-1 directory, a program that cannot start gives a Go panic and status 2. A failing job with `--output` there did so too, once.

**Cause,** by the finder's reading. launch/poster.go:113-116; format/ledger/encode.go:37.

**Fix.** The notice's text is made valid UTF-8 where it is written.

**Cost.** None.

**Elsewhere.** An ensemble's log had [a like fault](ensemble-latin1-store-loops.md).
