# An unchanged pointer may be fixed, late or left over

Scripts: `fixed-pointer-names-old-set` and `lagging-pointer-names-input`, which are both open. The model that fixed `lagging-pointer-saved-old` found them. Each ends with 0 and a wrong result.

**How it showed.** In the first, a pointer that the program never writes names a file of an earlier set, and a restore moves it aside. 0.3.0 does the same.
In the second, a pointer names an input until the program has begun its second set, and the job crashes just then. The first set is restored with that text.
This one is a regression of 17eba788: 0.3.0 moves the pointer aside, and the program then takes its newest file.

**Cause.** When a set is saved, all that is known of such a pointer is its text, and that it has not changed since the launch. It is kept only if the text names no set.

**Why no rule fits all.** The first pointer looks like that of `leftover-pointer-misleads`, which must go. The manual says that a pointer names the newest set, so that job is served.
Up to the crash, the second looks like that of `unchanged-pointer-moved-aside`, which must stay. That job goes wrong after any crash, and this one only after a crash in its second set, so 17eba788 was kept.

**The way around.** Keep a fixed pointer outside the patterns. Give each of the others a `--watch` of its own, since a set waits for some pointer of each pattern.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`fixed-pointer-names-old-set`, `lagging-pointer-names-input`): a pattern for a pointer is refused, and the job's script writes it from the restored label.
