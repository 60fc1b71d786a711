# Watched sets that are in doubt

## The problem
Nothing that Kedge can see tells a set that was given up from one that has shrunk. The old rule guessed after three sets, and then
forgot that it had guessed. A wrong guess cost every whole checkpoint.

## The choice
The guess stays, and is made cheap. A shortfall has one of two weights.

| | Mild | Grave |
|---|---|---|
| A missing file | Some of the last eight sets lacked it too, or only one set is known | All had it, or the job started from it |
| A file of steady size | More than 64 bytes shorter | More than an eighth |
| A file that varies | Shorter by four times its spread, and an eighth | More than half |
| A file seen once | More than 64 bytes shorter | More than half; three quarters for the last set |

Either way the third in a row is saved with a hold. After a mild one the job goes on as usual, and only the first four take a pin.
After a grave one each record carries the doubt and the trusted sizes. A launch, or an exit with 0, then asks the leader whether the
pin is still there, and stops if so. The pin is the user's switch: `kedge unpin` vouches for the new sets, and `kedge rollback` leaves them.

A loss is mild if the other files have gained half of it, beyond their own growth. Without that, any job whose ranks exchange
particles or cells would be stopped at its first relaunch. At first every gain above the last one counted, and 500 files that each grew by 1% hid a stump.
A gain now counts only if it is a jump, or the file is one that also falls. `model_test.go` has both kinds of job.

## Not taken
| Way | Why not |
|---|---|
| Never save a doubted set | A program that really shrinks would be ended, or run unprotected. |
| Relaunch from the held checkpoint without asking | It may be weeks old, and the newer sets whole. |
| Let the doubt lapse after many sets | A full quota makes any number of equal stumps. |
| Require the files of the set that each launch starts from | One relaunch from a set with an extra file would require that file for ever. |
| Unpin when the doubt ends | The whole set that ended it is not yet durable then. |

## What the generated programs found
600 seeded programs drift, grow, give sets up, write field-only sets and relaunch. They showed that a doubt never ended if the next whole
set was slightly smaller than the trusted ones, and that two random sizes often agree. A file now needs four equal sizes to count as
steady, if others vary.

## What is left
[Three stumps in a row that each lack only a little](bugs/small-stumps-resumed.md) are resumed from, though the whole set is pinned. Sets that are short from the first on
look usual. A field-only set that has some of the starting files passes, until the program has written its first whole set.

## Real models
Each ran with the manual's patterns on two ranks under mpirun, and one rank was killed after a save. LAMMPS (8 restart files and the
trajectory), GROMACS (the last frame, trajectory and energies) and icoFoam (binary, compressed text, and with a function object) ended with the
bytes of an unbroken run.

## A program that does not resume
A step shows that a program has started over, but a slot, a fixed name or the time of day does not. So each node watches up to 256 of the restored files
for a read, or for the close of a reader, and is asked before any watcher reads a set. If none saw one, the launch's first checkpoint holds the
one before it. Opens do not count, since a program that starts over opens the slot too. A refusal was rejected, since a reader on a host with no
watcher cannot be seen. `TestARunThatDoesNotReadItsSetCannotPushItOut` shows it. Such a reader costs a pin for each launch.
