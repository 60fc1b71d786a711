# rehearse-panics-on-latin1

Script: `test/privileged/rehearse/rehearse-panics-on-latin1.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `kedge rehearse` dies with a Go panic in a directory whose path is not UTF-8.

**Cause,** by the finder's reading. `regexp.MustCompile` of that path: internal/launch/rehearse/stage.go:45.

**Fix.** None has been tried yet, and the script is expected to fail.
