# A Python set-up is recalled after a freed or frozen module was replaced

Script: `test/e2e/set-up/python-loaded-case-unseen.sh`. A model found it, as a tester.

**How it shows.** A model loads its case by path, and does not put it in `sys.modules`. Before the set-up, it frees the module and keeps only its numbers, or calls `gc.freeze`. The file is replaced before a relaunch, and the new case gets the old one's set-up, with status 0. The same holds in 0.7.0.

**Cause.** Kedge [looked for modules](python-loaded-file-unseen.md) in `sys.modules` and among the collector's objects, and watched the loaders only while a set-up computes.

**Fix.** Under `kedge run`, Kedge watches the two file loaders from `import kedge` on. It sums a module that is not in `sys.modules` as it is loaded, so a temporary file that has gone bars nothing. For one that is, it only notes the file, so ordinary imports read nothing more. If objects are frozen, a set-up also walks from the modules and the threads' variables, which finds what was loaded before `import kedge`.

To thaw the objects would freeze all newer ones with them, and to remember nothing after `gc.freeze` would cost right programs their set-ups.

**Test.** The script, which failed before the fix. It now also has a module that leaves `sys.modules`, one that is frozen before `import kedge`, and a temporary one, which must be recalled.

**Cost.** The loaders stay wrapped, which adds a frame to the traceback of a `SyntaxError`. A program that freezes its objects has them walked at each set-up. One that generates other code at each launch now recalls nothing, even if it frees that code.

**Left.** A module that is both loaded before `import kedge` and freed leaves nothing in the process but its numbers. So does an input file, and the manual counts it as one.
