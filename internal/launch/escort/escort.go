// Package escort sees the signals that Slurm sends to a program's own step. A program that leaves for one makes the same calls as one that has finished.
//
// srun starts each task through `kedge escort`, which is escort.c. That leaves a witness on each node, and becomes the program.
package escort

import "C"
