# rehearse-skips-cut-names

Script: `test/privileged/rehearse/rehearse-skips-cut-names.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** EXACT, though the results in `mean.cut-80` differ.

**Cause,** by the finder's reading. internal/launch/rehearse/compare.go:132: by name alone.

**Fix.** None has been tried yet, and the script is expected to fail.
