# A Python module that came from a pipe was empty

Script: `test/e2e/set-up/python-piped-case-is-empty.sh`. A model found it, in an unreleased fix.

**How it showed.** A model loaded its case from `<(sed … case.in)`, and ran with its defaults, with status 0.

**Cause.** To [sum modules that are loaded by their paths](python-loaded-case-unseen.md), Kedge read the file before Python did.

**Fix.** It reads only regular files. Any other gets a random sum, so a set-up that follows it is never recalled.
