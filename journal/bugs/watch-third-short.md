# Short sets pushed out every whole one

Script: watch-third-short. A model that tested the limits in the manual found it.

**How it showed.** A full quota cut four sets in a row short. The third and fourth were saved with no message, retention deleted the whole ones, and
the relaunch read a stump.

**Cause.** The third short set was taken for a program whose sets had shrunk, and its sizes became the usual ones.

**Fix.** It is still saved, since the program may be right, but the checkpoint before it is held by a pin. If it lacks much, the record says that it
is in doubt. A launch then stops before it touches a file, and names `kedge rollback` and `kedge unpin` as the ways on. A later set of the old size
ends the doubt. See ../sets-in-doubt.md.

**Test.** The script, `TestSetsThatShrinkAreNotResumedFromUntilTheUserDecides` and `TestOnlyWholeSetsOfGeneratedProgramsAreTrusted`.

**Cost.** A pin for each such episode. A program whose sets really fall by half needs one `kedge unpin` before its next launch.
