# A member with no spare is launched 30 times on a bad node

Script: `test/e2e/ensemble/member-crashes-thirty-times.sh`, which is expected to fail. A model found it.

**How it shows.** An ensemble has no spare left, and a member's node keeps crashing. The member is launched 30 times on it before it gives up. The same job outside an ensemble stops after three launches.

**Cause.** The supervisor assumes that a member can always replace a node, and so forgives each crash.

**Fix.** None has been tried yet. This one is proposed. Forgive a crash only if the next launch is without that node. A member whose claim has failed is stranded.
