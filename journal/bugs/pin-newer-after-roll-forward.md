# `--pin-newer` missed checkpoints after the job had come forward again

A model that tested the core saw this by reading, and a unit test repeated it. It has no script.

**How it showed.** The job was rolled back, then forward to where it had been, and then back with `--pin-newer`. The checkpoints between were not pinned.

**Cause.** They were still marked as passed over by the first rollback, though the job descended from them again.

**Fix.** The rollback asks what retention asks: whether the job has left the checkpoint for good.

**Test.** `TestPinNewerKeepsWhatTheJobHasComeForwardToAgain`.

**Cost.** None.
