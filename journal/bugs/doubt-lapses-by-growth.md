# Another file's growth ended a grave doubt

Script: doubt-lapses-by-growth. A model that tested the fixes to watched sets found it.

**How it showed.** The ocean's file lacked 30% for ten sets, while the floats' file grew at its usual pace. The doubt ended by itself, and the job resumed from a stump.

**Cause.** The trusted sizes stay as they were when the doubt began. Several sets of plain growth therefore looked like one jump, which passed for work that the ocean had handed over.

**Fix.** A doubt ends only when the files have regained their own sizes. Other files' gains do not count for that.

**Test.** The script.

**Cost.** A job whose ranks exchange much work during a doubt needs `kedge unpin`, even if its sets have become whole again.
