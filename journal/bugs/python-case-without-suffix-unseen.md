# A Python set-up is recalled after a module with another suffix was replaced

Script: `test/e2e/set-up/python-case-without-suffix-unseen.sh`. A model found it, as a tester.

**How it shows.** A model loads `case.cfg` with `SourceFileLoader`. The file is replaced before a relaunch, and the new case gets the old one's set-up.

**Cause.** Kedge told Python code from shared libraries by the suffix alone.

**Fix.** Whatever one of Python's two file loaders has loaded counts too.

**Cost.** Those files are read once more, for their sum.
