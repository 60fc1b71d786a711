# A member with no spare is launched 30 times on a bad node

Script: `test/e2e/ensemble/member-crashes-thirty-times.sh`. A model found it.

**How it shows.** An ensemble has no spare left, and a member's node keeps crashing. The member is launched 30 times on it before it gives up. The same job outside an ensemble stops after three launches.

**Cause.** The supervisor assumes that a member can always replace a node, and so forgives each crash.

**Fix.** A node that is evicted and has ranks in the next launch all the same [has had no experiment](../the-next-launch.md), so its crashes count. The member then stops with 75 after three, as any job does. `TestACrashIsForgivenOnlyIfTheNextLaunchHasOtherNodes` shows it too.
