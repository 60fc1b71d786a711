# The rules for a VeloC name that a run had not read barred two right programs, and let one slip through

Scripts: review/veloc-crash-before-slow-name, review/veloc-unread-regions-bar-job and review/veloc-late-versions-replaced.
A model that tested the clients saw the first. A model that reviewed [the earlier fixes](veloc-history-ahead.md) wrote the scripts.

**How it showed.**

- A program wrote `ocean` every 10 steps and `ice` every 60, and crashed at step 40. No version was common to both, so it began again, and every launch was refused.
- A program wrote regions under a name that it never read. After a crash, every launch was refused the versions that it had to repeat.
- A run read only its mesh, and began its state again. That state was a file whose steps counted from 1,000,000, and all of the work was deleted with no pin.

**Cause.** Each earlier fix had added a case: the first round, version 0, names with regions, and a share of the versions that was counted from 0.

**Fix.** One rule replaces them. A run goes on from a point: what it restarted from, or the beginning if it has asked for a name that has no version above 0.
It may repeat whatever came after that point. If it thereby gives up more of a name than it keeps, the checkpoint before is pinned, once, and the run says so.
A name's marker now records its first version, and the share is counted from there. A run with no such point, or one that writes a version from before it, is still refused.

A bound on the pins was rejected, since the oldest pin is the one that holds the work of a program that never restores.

**Tests.** The scripts, which failed before. The case of `TestVeloC` writes its history as regions again. It now writes three versions before the state, since with only one
it cannot be told from the third script.

**Cost.** Some slips that were refused are now accepted with a pin, at every launch: a run that reads one name and forgets another that has regions,
and one that forgets to restart and has also asked for a name with no version above 0. A history that 0.3.0 wrote may cost a pin at the first crashes.
