// Package sigwatch sees the signals that Slurm sends to a program's own step. A program that leaves for one makes the same calls as one that has finished.
//
// srun starts each task through `kedge sigwatch`, which is sigwatch.c. That leaves two idle processes on each node, and becomes the program.
package sigwatch

import "C"
