# A small row filled up, and saving stopped

A model found this before the release, by giving a job's second row too little disk. Every later call was skipped, though the same racks with no rows saved them all. The leader chose rows from an estimate of the room that knew nothing of pins, and never looked at whether the copies were in fact refused. A row now gives way to its racks when they are. See [rows](../rows.md#when-the-estimate-is-wrong).

Test: `test/e2e/save/small-row-fills-up.sh`.
