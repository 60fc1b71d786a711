# A link to a new store was refused for the old one's file system

Script: `repointed-link-refused`. A model that reviewed the fixes to the store read it in the code, and one that fixed the store repeated it.

**How it showed.** `--store` was a link to a file system that had been removed. The user pointed it at a new directory, and the agent refused to start.

**Cause.** A node refused an empty store at a path that it knew while any mount was gone that the path had once led through, wherever the path led now.

**Fix.** It refuses only a store that would lie in that bare mount point. A store's location now follows a link whose target is missing, so such a link is still refused.

**Test.** The script, and those of [unmounted-store-behind-link](unmounted-store-behind-link.md).

**Cost.** None that is known.
