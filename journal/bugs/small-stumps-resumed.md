# Three stumps that each lack little are resumed from

Script: review/small-stumps-resumed. A model that checked the fixes to watched sets found it.

**How it shows.** Three sets in a row lack a twentieth of their only file. The third is saved, and a relaunch starts from it. The checkpoint before
is pinned, for the first four such cases.

**Cause.** By sizes alone, these are the sets of a program that has lost a few particles for good.

**It is open.** Stopping the relaunch for any lasting loss would also stop every such healthy job at its next crash. No other evidence was found.
