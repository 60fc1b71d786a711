# A colleague's SCR table is believed

Script: `test/privileged/access/colleagues-scr-table-believed.sh`. A model found it by reading, and another showed it on the real programs.

**How it shows.** In an SCR prefix that others can write to, another user's `.kedge-placed` is believed, so their file can pass for your edit.

**Cause.** `read_table` does not check the owner, so rank 0 restarted from the colleague's file.

**Still open.** No fix was built. The likeliest is to refuse the table by name, as `kdg_is_strangers` judges.
