# A Python set-up is recalled after a freed or frozen module was replaced

Script: `test/e2e/set-up/python-loaded-case-unseen.sh`. It is open. A model found it, as a tester.

**How it shows.** A model loads its case by path, and does not put it in `sys.modules`. Before the set-up, it frees the module and keeps only its numbers, or calls `gc.freeze`. The file is replaced before a relaunch, and the new case gets the old one's set-up, with status 0. The same holds in 0.7.0.

**Cause.** Kedge [looks for modules](python-loaded-file-unseen.md) in `sys.modules` and among the collector's objects, and watches the loaders only while a set-up computes.

**What is left to try.** These ways were weighed, but none has been built:

| Way | Drawback |
|---|---|
| Watch the loaders from `import kedge` on | It misses what was loaded and freed before that. A temporary module whose file has gone would bar every set-up. |
| Thaw the frozen objects to list them | They cannot be frozen again without all newer ones. |
| Remember nothing once objects are frozen | Right programs would lose their set-ups. |

The first is the most promising. Until then, keep such a module in `sys.modules`.
