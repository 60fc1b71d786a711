# An allocation waited for ever for its first agent

Script: `first-agent-dies`. A model that checked recorded histories found it.

**How it showed.** The first agent of a new allocation of six started an epoch, and died before the others came. They then waited for half of a roster of one.

**Cause.** A new allocation serves at once, and its first roster was logged as the one that later epochs must gather.

**Fix.** The roster stands for the allocation only once over half of `--nodes` have joined. Until then the epoch confirms its saves through the
store alone, so a later claim fences it without waiting for anybody.

**Test.** The script.

**Cost.** While half of the allocation or less has ever joined, saving stops during an outage of the store.
