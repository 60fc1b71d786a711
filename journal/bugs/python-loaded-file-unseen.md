# A Python set-up is recalled after a module that was loaded by its path was replaced

Script: `test/e2e/set-up/python-loaded-file-unseen.sh`. A model found it, as a tester.

**How it shows.** A model loads its case with `importlib.util.spec_from_file_location`. The file is replaced before a relaunch, and the new code gets the old code's set-up.

**Cause.** Kedge summed only what was in `sys.modules`.

**Fix.** It also sums every module that the collector knows, and the module of every function, which may outlive it. A set-up may load a module and drop it again, so while one computes, Kedge lists the files whose code Python's two file loaders fetch. An audit hook would see those too, but it cannot be removed, and would slow every later call of `id`.

**Cost.** The first set-up lists the interpreter's objects twice as it begins, and each one that computes does so as it ends. A file that is run with `exec` or `runpy` may leave no trace, so the manual counts it as an input file. Modules that were freed or frozen needed [another fix](python-loaded-case-unseen.md).
