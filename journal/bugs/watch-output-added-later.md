# An output that was added later was not cut

Script: `test/privileged/watch/watch-output-added-later.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** An `--output` that is added in a later submission is not cut, and nothing is said. Fifteen steps come twice, with status 0. So do those of an output whose path is spelled anew, or that one run left out.

**Cause,** by the finder's reading. An output with no saved mark is skipped (watched/marks.go:116), although its records say where to cut.

**Fix.** An output that the checkpoint's patterns did not name is cut by its records. One that is spelled anew keeps its mark. `TestADirectoryMayBeSpelledAnew` covers a second spelling, for sets too.
