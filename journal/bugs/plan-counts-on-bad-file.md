# `kedge restore-plan` counted on a file that was known to be bad

A model that tested the core saw this by reading, and a unit test repeated it. It has no script.

**How it showed.** The plan named a checkpoint whose file Kedge had found missing from the store, though no node with a copy would be up.

**Cause.** The plan has its own test of what is whole, since it can assume nodes dead, and that had not learned of bad files.

**Fix.** It leaves them out, as a restore does.

**Test.** `TestARestorePlanDoesNotCountOnAFileThatIsKnownToBeBad`.

**Cost.** None.
