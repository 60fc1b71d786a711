# A frozen `kedge files restore` could put an old step in place

A model that read the code for the causes of other bugs found it. It has no script.

**How it showed.** It was not seen in a run. A restore that froze after reading its checkpoint would, on thawing, swap that into a shared directory that a later launch was using.

**Cause.** Nothing stood between the end of the restore call and the rename.

**Fix.** A restore makes its new directory before it reads, and names it in the note. The next run's restore moves that directory away, so the late rename finds nothing. Asking the leader would leave a gap, and would fail a slow rank whose fellows have rightly begun their next command. The half-made files of `--watch` have the run in their names for the same reason.

**Test.** `TestARestoreThatThawsCannotReplaceALaterOnes`.

**Cost.** One more synced write of the note in each restore.
