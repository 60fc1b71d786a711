# Naming the state that was forgotten

A model that ported MITgcm as a new user needed seven rehearsals. Each said that state was missing, and none said which. A home-made hash of every static symbol named 66 of 317, to be pruned by hand.

## The difficulty is the order

What was saved is equal after a restore, so whatever differs was not saved. No list of saved addresses is needed, and strided fields and copies need no special case. But most of what differs is scratch, which the next step overwrites. In a chaotic model, scratch is as wrong at the next checkpoint as the culprit is, so comparing later images cannot tell them apart.

An experiment can. A trial resumes, puts some of the suspects back, and is stopped at the next checkpoint call, before it saves. So all trials use one store, and each costs one interval. Bisection finds the suspects without which the saved regions or the files come out wrong. Watching for reads before writes would take one run, but needs a signal handler and single steps inside the program, so it was not built.

The rank only starts `kedge rehearsal audit`, with its own `/proc/self/mem` as input. That needs no permission to trace, and a bad address is an error, not a crash. So Go can follow Fortran's descriptors, and write values back. The search has runs of its own, after the verdict, which it cannot change.

## Ranks

A field counted as needed if resetting it in mid-run, without Kedge, changed a result file. That gave 41 of MITgcm's 365 (`lab_sea`, 2 ranks, gfortran `-O1 -g`). The search itself added `gU` and `gV`, which only change what later checkpoints hold. Each was then left out in turn. Icepack (module variables, no `-g`, 17 needed of 349) was not run until the rules were fixed. The first three rules were computed from the same runs' lists. Both rules by size leave out variables that vary by themselves.

Each cell has the number in the first ten, then the median and the worst rank.

| Rule | MITgcm, all fields saved (39 suspects) | MITgcm, only needed ones (114) | Icepack, only needed ones (110) |
|---|---|---|---|
| By name | 20 of 43; 17; 38 | 7 of 43; 58; 111 | 2 of 17; 69; 105 |
| Smallest first | 1; 15; 31 | 1; 70; 106 | 1; 76; 109 |
| Largest first | 17; 17; 30 | 7; 32; 105 | 3; 31; 102 |
| Trials | 43; 1; 1 | 43; 1; 1 | 16; 1; 13 |

No search took more than 10 trials.

**The miss.** Icepack's `istep` only decides when the run ends, so nothing saved is wrong at the next checkpoint. It came last of 13 that still differed there. Now, if more than ten remain so, trials of the whole job bisect them, and `istep` comes first. That rule was made for this case, so it has had no independent check.

Ten of MITgcm's fields were also left out with no debug information, and with time means longer than the interval. Their blocks came first eight times, second once and third once.

**A first attempt.** With only 16 prognostic fields saved, MITgcm crashes on resuming. Plain bisection had named 25 variables after 167 trials, when it was stopped. Missing variables lie close together in the order by size, so the search now looks back from the last find in growing strides. It then named 26 in 121 trials. The 27th, `SItracer`, shows only after the next checkpoint. A single missing variable is found as before.

## What went wrong

- A Fortran main program's `kedge_info_t` is static. Putting it back told the program to resume from step 0, and no trial helped. It is now blank while the auditor looks.
- A flag that says "allocated" crashes the program if it is put back without its array. If all suspects together do not cure the job, the search tries without flags, and then without scalars. Pointers and descriptors are never put back.
- gfortran gives a COMMON block no address in DWARF, only its members.
- In Slurm, each trial waited 30 s for the last one's diskless agents. A shorter `--restore-wait` could fail a trial on a slow store, and so name the wrong variable. Each leg is now an allocation of its own. The two Slurm tests take 27 s and 25 s, where together they had passed 180 s.

## Every file is judged

Files that nobody had named could differ beside a verdict of EXACT. Now they cannot. At first that made every MITgcm rehearsal NOT REPRODUCIBLE, for the times in `STDOUT.0000`, and so hid the search. Now, if the unbroken runs' checkpoints agree, such files are listed and the rest is judged. They still rule out EXACT until they are ignored, since a file with a date in it may hold wrong means too.

## COMMON blocks and I/O servers

Fields are passed by value, so a block's members need no `target`, and keep their types. A call that saves a whole block as bytes would lose the NaN guard and resharding, so there is none. A toy I/O server that holds records rehearses as BAD RESTART, and as EXACT once it is flushed before each checkpoint.
