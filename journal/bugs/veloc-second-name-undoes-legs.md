# A VeloC program's second name undid its legs

Script: `test/e2e/veloc/veloc-second-name-undoes-legs.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** As soon as a name with a counter of its own was written last, Kedge ended the leg as taken back, and refused every later try.

**Cause.** A VeloC checkpoint's step is the version of the name that was written last, and the legs took it for the job's step.

**Fix.** Legs compare checkpoints name by name. They first went by the highest version of any name, which caused [another bug](veloc-old-name-bars-legs.md).

**Cost.** A leg's record also holds the versions.
