# A month's read-back kept the large job from leaving to small keepers

Script: `month-holds-large-job-on-small-keepers`. A model found it, in the fix of [rotten-month-loses-good-copies](rotten-month-loses-good-copies.md). No release had it.

**How it showed.** Keepers had the room that is asked of them, but not for a durable month that awaited its read-back too. The large job stayed for 110 s in place of 4 s, where a drain took about 30 s.

**Cause.** The donors stay until the last copies that they have are proven dispensable, and the keepers' last drain goes before any read-back.

**Fix.** Once the keepers have gathered all that fits, a checkpoint of the rule that is still only on the donors goes on a look at its files, and a `keep` event names it. They gather pins before months, and a pin never goes so. To refuse such keepers would leave the large job to drain by itself, and to read back first would hold it as long and put off the last drain.

**Test.** The script.

**Cost.** Rot within such a month's files cannot be mended from the donors, as in 0.7.0. An allocation that shrinks has no such waiver: it takes more keepers, or keeps its nodes.
