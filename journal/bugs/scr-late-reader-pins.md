# A rank that read its file late left a pin

Script: `scr-late-reader-pins.sh`. A model that reviewed the fixes to the SCR and VeloC libraries found it.

**How it showed.** In one of many launches, a program whose ranks had all read their files was said not to have, and its checkpoint
was pinned.

**Cause.** The watching rank judged as soon as it began its own first checkpoint, when a slower rank had not opened its file yet.

**Fix.** The ranks meet before it judges.

**Tests.** The script, which failed before the fix.

**Cost.** One barrier in each launch of a program that makes no restart calls.
