# A rehearsal panicked in a directory whose name is not UTF-8

Script: `test/privileged/rehearse/rehearse-panics-on-latin1.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `kedge rehearse` dies with a Go panic in a directory whose path is not UTF-8.

**Cause.** `regexp.MustCompile` of that path: internal/launch/rehearse/stage.go:45.

**Fix.** Such a directory is refused before anything is made, as a store with such a path is.

**Test.** The script, which failed before the fix.

**Cost.** None.
