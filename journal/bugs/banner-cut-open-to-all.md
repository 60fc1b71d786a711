# The banner of a private --output is kept as a cut with mode 777

A model that tried to break [the rules for outputs](../where-saved-rows-are.md) found it, on the real programs. No release had it.

**How it showed.** A model began its `--output` with a banner that differed at each launch. The output had mode 600, and the cut of the banner 777.

**Cause.** The cut took the rights of its source, which was a memfd.

**Fix.** That file is made private first.

**Test.** `test/privileged/outputs/banner-cut-open-to-all.sh` failed before the fix.

**Cost.** None is known.

**Elsewhere.** Every other cut has a real file as its source.
