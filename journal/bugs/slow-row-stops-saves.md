# A row of spares behind a thin link held up every save

A model found this before the release. All ranks were in one row, and the spares in another, whose link turned thin. Every copy had to cross it, so no node was slower than the rest, and none was blamed. We first blamed the leader's patience, which was 30 s and went by the last save, however slow that was. It is now 10 s, and goes by the quickest recent save. But the test still failed. The leader did give the row up, and the agents went on with their slow copies: each had seen its hedge do no better, and had concluded that its own link was slow. An agent now starts afresh when its zone changes. See [rows](../rows.md#when-the-estimate-is-wrong).

Test: `test/privileged/stalls/slow-row-stops-saves.sh`.
