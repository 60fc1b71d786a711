# A rehearsal skipped results that were named like cuts

Script: `test/privileged/rehearse/rehearse-skips-cut-names.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** EXACT, though the results in `mean.cut-80` differ.

**Cause.** internal/launch/rehearse/compare.go:132: by name alone.

**Fix.** A file is taken for a cut only if it is named after an output that Kedge looks after.

**Test.** The script, which failed before the fix.

**Cost.** None.
