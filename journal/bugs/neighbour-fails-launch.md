# Neighbour fails launch

Script: review/neighbour-fails-launch. A model that tested the second round of fixes to watched sets found it.

**How it showed.** Watched jobs that start together in one directory, as an ensemble's do, fail each other's launches and may give up.

The bug is open.
