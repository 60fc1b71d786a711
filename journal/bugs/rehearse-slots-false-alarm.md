# The same set in the other slot was called a bad restart

Script: rehearse-slots-false-alarm. A model that tested the launcher found it.

**How it showed.** A correct program began each launch with slot A, so its last set had another name after a resume. The verdict was BAD RESTART.

**Cause.** A set's files were matched by their whole paths.

**Fix.** They are matched by the path without the slot. Pointers to a slot are not compared, and `--compare` passes over slots, which the last checkpoint covers.

**Test.** The script, which fails on 0.3.0. **Cost.** None.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `rehearse-slots-false-alarm`.
