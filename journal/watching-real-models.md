# Watching real models

[The rule](one-rule-for-watched-sets.md) had met real programs only as a sketch, on one machine. A model that had not written it ran the shipped recipes on a private Slurm, and read the code and the ported tests.
It found [eight mistakes that went unnoticed](bugs/watch-mistakes-went-unnoticed.md), and [four faults in the recipes](bugs/watch-recipes-misled.md).

## GROMACS's checkpoints

With `md-vv`, GROMACS misses a failed write, and renames the stump into place. Under the first form of the rule, the plain `--watch state.cpt` saved one with 70,720 of 87,120 bytes, and ended with 0.

| Option | Result |
|---|---|
| Ask for the last checkpoint's size | Whole files have 16,812 or 17,268 bytes, so most finished jobs would end with 70. |
| Allow 2,048 bytes, as 0.4.0 did | It is a threshold, and large sums of energies defeat it. |
| Run `gmx dump` unasked | Sites name that program differently, and it may not be on a watcher's path. |
| Walk over the file's sections by their counts | Taken. They must lead to the trailer at the file's end. |

So a fixed name gets the built-in check of its format, and any other must keep its size. The layout was taken from GROMACS's source. Version 2022.5 wrote 12 files for the test, with pulling, free energy,
an expanded ensemble, adaptive biases, the modular simulator and double precision. All pass, and none does when it is cut at any length, or loses 512 bytes at any offset.

The section of swapped ions was first written from a later source, and failed on a real file: it differs between releases. Such files, and unknown versions, are judged by size.
Essential dynamics, and the format's versions 17 to 21 and 23, follow the source but met no real file.
