# The rules for a VeloC name that a run had not read barred two right programs, and let one slip through

Scripts: veloc-crash-before-slow-name, veloc-unread-regions-bar-job and veloc-late-versions-replaced.
A model that tested the clients saw the first. A model that reviewed [the earlier fixes](veloc-history-ahead.md) wrote the scripts.

**How it showed.**

- A program wrote `ocean` every 10 steps and `ice` every 60, and crashed at step 40. No version was common to both, so it began again, and every launch was refused.
- A program wrote regions under a name that it never read. After a crash, every launch was refused the versions that it had to repeat.
- A run read only its mesh, and began its state again. That state was a file whose steps counted from 1,000,000, and all of the work was deleted with no pin.

**Cause.** Each earlier fix had added a case: the first round, version 0, names with regions, and a share of the versions that was counted from 0.

**Fix.** One rule replaces those for a run that has restarted. It may repeat whatever came after the version that it restarted from. If it thereby gives up more of a name than it keeps,
the checkpoint before is pinned, once, and the run says so. A name's marker now records its first version, and the share is counted from there.

A bound on the pins was rejected, since the oldest pin is the one that holds the work of a program that never restores.

**Why the first stayed open.** An attempt let a run begin again, with a pin, if it had asked for a name with no version above 0. A model that read it showed that a program which never restores
could then write version 1 over version 1000, against promise 12. Kedge cannot tell the two apart, so that was undone. A run that has restored nothing may write no version earlier than a saved one.

That also refuses the loop of VeloC's manual if it is offered version 0 and has since saved several versions of a history. It refuses a program that finds no common version although each name has one, too.
The refusal loses nothing, and names the `KEDGE_REPLACE` with which the job begins again.

**Tests.** The scripts, which failed before, and cases of `TestVeloC`. Its short history now costs a pin, since it cannot be told from the third script.

**Cost.** A run that reads one name and forgets another that has regions was refused, and is now accepted with a pin. A history that 0.3.0 wrote may cost a pin at the first crashes.

**Closed.** A run that has asked for every saved name, and was told that some name has no version, may begin again. The saved work is pinned, so a program that asks and never restores loses nothing either. Promise 12 has this case.

A model then added a history that the program only writes, and so never asks for, and every launch was refused again (veloc-write-only-name-bars-job). It is now enough to have asked for one saved name. The pin keeps the others.
