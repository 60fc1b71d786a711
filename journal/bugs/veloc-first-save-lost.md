# A VeloC job that had saved nothing could not start

Script: veloc-first-save-lost. A model that tested the client libraries found it.

**How it showed.** Each checkpoint had a routed file and a region. The allocation ended before the first was saved. Every later launch was offered version 1 from `persistent`, and failed for want of the region.

**Cause.** A file that replaces nothing is linked before its checkpoint is saved. An MPI job takes such a version if every rank has it, which is right only if the files are all of it.

**Fix.** The file's note says that its checkpoint has regions too. Such a version is offered only once it is noted as saved, and then the failure is right, since the job's store is missing.
The finder suggested placing the file later, but programs expect it in the background.

**Test.** The script, which failed before the fix.

**Cost.** The note has one more state. A program that checkpoints regions and restarts from its file alone may be one version behind in `persistent`.
