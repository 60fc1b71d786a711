# A crash left SCR's list of placed files empty

Script: `scr-empty-placed-list.sh`. A model that followed up the other testers' leads found it.

**How it showed.** A kill between truncating and writing `.kedge-placed` made a program that opens its own files start behind the
durable checkpoint.

**Cause.** The list was rewritten in place, and an empty one told `SCR_Init` that there was nothing to look at.

**Fix.** The table is renamed into place, and `SCR_Init` restores whatever it says. An empty list from release 0.3.0 counts as a
move under way.

**Tests.** The script, `TestSCRReadsTheListOfEarlierReleases` and `TestAKillAtEachFileCallLeavesOneCheckpoint`.

**Cost.** Each change of the table syncs it and its directories.
