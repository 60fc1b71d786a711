# A marker that the program had removed came back with its set

Script: `removed-marker-comes-back`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** The program kept `UNFINISHED` in a set's directory while it wrote. The restore put that file back, so the program skipped the set, and its output had a step twice.

**Cause.** Every file that went was held under a second name and saved, for the programs that keep only their last set.

**It is open.** A fix was built, and undone. It left out a file of up to 4 KiB that went well before the next set was begun, while a larger file of its set stayed.
The script passed, but a model that tested the fix found two programs that 0.3.0 runs rightly. Their scripts stay as tests.

| Script | What the fix did |
|---|---|
| `small-part-taken-for-marker` | A script moves its set's small clock file into the next segment's input. Every checkpoint lacked that file, with no warning. |
| `last-set-lacks-marker` | A marker that goes just before the next set stayed in all sets but the last, which was then refused for lacking it. |

In both the first of those and this bug, a listing sees a small file go from a finished set. One needs it saved, and the other needs it left out.
The kernel's events could tell a move from a removal, but not from a copy that is followed by a removal.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`removed-marker-comes-back`): only the files that are there once a set is finished are copied.
