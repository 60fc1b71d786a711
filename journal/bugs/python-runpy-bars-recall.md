# A Python set-up is not recalled after runpy and a change of directory

Script: `test/e2e/set-up/python-runpy-bars-recall.sh`. A model found it, as a tester. No release had it.

**How it shows.** A model calls `runpy.run_path("case.py")`, keeps one of its functions, and changes its directory. Every relaunch computes the set-up again.

**Cause.** Kedge had [begun to sum the file of every function](python-loaded-file-unseen.md). This one's name is relative, so it could not be read from the new directory.

**Fix.** A function's file is left out if its name is relative and it has no module spec, which means that no loader ran it.

**Cost.** A change of such a file goes unseen, as in 0.7.0. The manual counts it as an input file.
