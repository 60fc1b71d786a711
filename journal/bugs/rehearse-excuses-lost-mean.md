# A rehearsal passes a job that skips a file after each resume

Script: `test/e2e/rehearse/rehearse-excuses-lost-mean.sh`. A model found it, as a tester.

**How it shows.** A model forgets a flag, and so drops its first mean after a resume. The verdict is `EXACT`, since the killed run had left that file.

**Cause.** A left-over file was excused if the resumed job wrote any other of its series, because some programs write one just after their checkpoint.

**Fix.** Only a file whose name bears the checkpoint's own step or label is excused. Any other makes the verdict `NOTHING PROVEN`. [A later fix](rehearse-excuses-dated-mean.md) left that excuse only to watched jobs.

**Cost.** A program that writes a step's file after its checkpoint, and names it otherwise, now gets 22. A crash between the two does lose that file.
