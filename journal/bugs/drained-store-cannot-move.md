# Agents refused a store that was drained before its move, if its rule had a spacing in steps

Script: `test/privileged/store/drained-store-cannot-move.sh`.

**Found by** a model that tested a fix.

The class is PROMISE, a false refusal. The trigger is plain: a rule with a spacing in steps, a drain that lags, and a renamed directory.

The changelog says that agents refuse a moved store only while they have checkpoints that it lacks, and gives the remedy "drain before a move".

The drain passes over step 30, which the rule does not name, and takes step 40. `kedge drain --wait` gives 0, and the agents end in order. After the rename, every agent exits, and says that it "has checkpoints that had yet to reach" the store. The user has to rename or delete a directory on each node. A lagging drain nearly always leaves such a checkpoint among the last two saved.

The cause is `awaits` in internal/store/setup/orphans.go. `ruled` is true for every record once the rule has any spacing in steps, so any record that the log does not list counts as owed.

It is a regression, from 0f44a37c (the fix of moved-store-drops-rule).

A small fix is to count a record below the floor only if, for some term, the log lists no earlier or equal step of the same period, and that period is among the term's last ones.

**Fix.** The agent reads the listed manifests, and counts a record only if a term could name it beside those. The first fix had saved that reading, which was a wrong economy.

**Test.** The script, which failed before the fix.

**Cost.** An agent that has copies for another place of this store may read each manifest once as it starts.
