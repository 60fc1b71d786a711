# State by value

## The problem

Up to 0.4.0, Fortran's `kedge_protect` remembered an address. Compilers copy sections and move allocatable arrays, so Kedge came to intercept `free`
and to search records for descriptors. Five bugs stayed open, and four of them gave wrong answers with no error (bugs/fortran-*.md).
No better guess could close them, since a right program and a wrong one can hand Kedge the same bytes.

## The interface

One routine names the fields, and Kedge reads or writes each inside the call that names it.

| Way to save | Verdict |
|---|---|
| One run, into private memory that is then copied to the agent's buffer | It needs a second copy of the state, in time and in memory. |
| One run, into a buffer of the last save's size | It fails at a job's first save, and whenever the state grows. |
| Two runs: list, then copy | Chosen. The agent and its protocol are unchanged. |

Both runs always happen, even after a failure, so that collective calls stay matched. For the same reason `kedge_cancel` only marks the loop as failed.
A call that ended the loop at once would make the next `kedge_saving` begin a new save, and `do while` would never end.

A field has an item among the regions, which lasts from save to save. So the table, the files, the outputs' marks and the checks of promise 12 serve both interfaces unchanged.
A snapshot stays PENDING until the loop ends, and the one function that completes snapshots voids any that is still PENDING. So no exit, close or wait can commit half a save.

## gfortran corrupts an array whose component it passes straight to C

The plan was a `bind(c)`, assumed-rank specific for each type, because gfortran then passes `cells%salt` with its true strides and makes no copy (bindings.md).
Every test passed. Then a model tried 37 ways to write such an argument, and made each call twice.

For `o%cells%salt`, or `cells%salt` of an allocatable array, gfortran emits `o.cells.data = &o.cells.data[0].salt`. The call sees the right values, and the program's own array is shifted for good.
The earlier tests had missed it, since their records were static, or came through a pointer or a section.

| Specific procedure | Wrong of 37, gfortran 12.2 | gfortran 16.2 |
|---|---|---|
| `bind(c)`, assumed rank | 6: four shifted arrays, and two wrong strides in a `class` dummy | the same 6 |
| Fortran, assumed shape | 1: a pointer dummy that points at a component | the same 1 |
| Fortran, assumed rank, which passes its dummy on to C | 0, and two forms of `z%im` crash the compiler | 0 |

So gfortran gets the third, in forward.F90. flang 19 cannot compile a procedure with an assumed-rank dummy, and was right through `bind(c)` in the 30 forms that it was given. It keeps the direct call.
test/bindings/testdata/sections.f90 has the forms, and fails with the direct call under gfortran. Later, [six more forms](bugs/gfortran-misplaces-sections.md) proved wrong, and led to `kedge_texts`.

The price is gfortran's copy of a component, out and back, in both runs. These are pauses for 320 MB of records with four components, on a busy machine:

| 0.4.0, whole | flang | gfortran |
|---|---|---|
| 20 to 28 ms | 93 to 167 ms | 830 to 1,100 ms |

`target` on the dummy does not spare the copy. Contiguous arrays and ordinary sections are not copied.

Smaller findings:

- gfortran 12 crashes on a call that passes an optional string on to a `bind(c)` procedure.
- flang's module files name the modules that they use, so kedge_c.mod is installed too.
- Debian's `mpi_f08` serves only gfortran. The module now declares MPI's `type, bind(c) :: MPI_Comm` itself, which makes it the same type.
- Fortran has no attribute for a withdrawn call. The old calls are declared with binding labels such as `kedge_protect_has_gone__use_kedge_field__see_CHANGELOG`, so the linker names the way on.

## Copy-on-write

A span is planned from where a field lay in the first run, and is guarded in the field's second call. If the field has moved, it is copied, and the span's chunks are finished without it before the agent may look.
A span that is not guarded yet counts as lifted, so a fault on its neighbour never reads it.

The other design had the agent read the spans only once the snapshot is armed. It would guard more, and that is its flaw: it would guard a large temporary, whose `munmap` then voids every checkpoint.
As built, such a temporary is unmapped between the runs, so it is never planned. One that stays on the heap is guarded, and its next use faults. The stack is never guarded.
TestFortranStateThatMovesResumesExactly runs all three.

## The pause

`BenchmarkFortranPause` fills a node of 4 cores with 4 ranks, and runs 0.4.0 and the new code in turn. Each run gives the median of 11 pauses of the slowest rank.
The machine was busy with other work, so the benchmark's session had the highest CPU weight. Without that, pauses of 0.9 ms read as 4 ms, and single runs gave ratios from 0.77 to 1.31.

| Setting, fields, state of a rank | 0.4.0, ms | By value, ms | Ratio |
|---|---|---|---|
| copy, 3, 3 MiB | 0.91 (0.86-1.16) | 0.90 (0.81-1.15) | 0.99 |
| copy, 3, 192 MiB | 32.2 (27.4-36.2) | 28.6 (28.1-32.5) | 0.89 |
| copy, 3,000, 3 MiB | 5.88 (5.53-6.32) | 4.95 (4.34-4.99) | 0.84 |
| copy, 3,000, 192 MiB | 32.1 (31.2-40.7) | 31.9 (31.1-35.4) | 1.00 |
| auto (cow), 3, 192 MiB | 2.14 (2.10-2.21) | 2.05 (1.96-2.08) | 0.96 |
| auto (copy), 3,000, 192 MiB | 36.0 (31.4-36.6) | 39.7 (29.0-41.8) | 1.10 |
| the same, with 9 runs and not 3 | 39.4 (36.8-42.7) | 37.5 (31.9-44.6) | 0.95 |

Those runs had 4 ranks on a busy machine. These have 32 ranks on a quiet one, of 32 AMD EPYC cores, with the larger state cut to 48 MiB a rank. They are the median and range of three alternating runs, in ms, at 58c59eba:

| Mode, fields, size | 0.4.0 | By value | Ratio |
|---|---|---|---|
| copy, 3, 3 MiB | 4.48 (3.22-5.47) | 3.74 (3.07-3.77) | 0.84 |
| copy, 3, 48 MiB | 33.3 (31.7-40.8) | 34.8 (32.8-38.4) | 1.05 |
| copy, 3,000, 3 MiB | 11.0 (10.4-57.0) | 9.74 (9.71-28.5) | 0.89 |
| copy, 3,000, 48 MiB | 54.8 (54.5-57.1) | 53.6 (53.6-55.9) | 0.98 |
| auto (cow), 3, 48 MiB | 1.65 (1.59-1.77) | 1.59 (1.57-1.63) | 0.96 |
| auto (copy), 3,000, 48 MiB | 55.7 (55.5-56.7) | 53.6 (52.6-56.2) | 0.96 |

The worst single pair was 1.16, at 3 fields of 3 MiB. The host took time from the machine during the first run, which gave the third row's outliers.

Each field is described twice, so descriptions are spelt without `printf`. A field needs no check that it is still mapped, which cost a region system calls. Neither was timed by itself.
With idle cores, 0.4.0's agent helped with a plain copy. It cannot help with a field, which may be gone once its call returns.

## Resharding by field

`BenchmarkFields` loads 400 MB on 6 ranks, which 4 had saved, on 3 nodes.

| Fields | On the same ranks | At first | Now |
|---|---|---|---|
| 3 | 0.2 to 0.5 s | 0.6 s | 0.5 s |
| 300 | 0.3 to 0.5 s | 13.0 s | 1.1 to 1.5 s |
| 3,000 | 0.3 s | not run | 3.3 to 3.7 s |

At first each field cost 43 ms. It waited for the leader's route, and read every index and chunk again. Three changes went in together:

- The leader is asked only about a block whose place and saved tiling are new to the node.
- Once a rank asks a second time, the node keeps the indexes, with a lookup by array, and the last 48 chunks.
- A rank's later wishes do not wait for the node's other ranks, which may be waiting for it in a collective call.

Fields that all differ in shape would still take 43 ms each. A node whose sources have over a million regions reads some indexes again for each field. Neither was measured.

## MITgcm

A model ported `lab_sea` of MITgcm (commit ad2021c8), without its NetCDF package, on 2 ranks at `-O3`, with no pickups. None of that code is in this repository.
A script wrote one fixed-form `kedge_field` call for each of the 365 variables in the COMMON blocks of 12 headers. The main loop gained a load before it, and a save at every 23rd step, which falls inside the diagnostics' averaging periods.

The job ran 1,500 steps under `kedge run`, on 2 nodes and a spare. One node was killed and wiped near step 500. Its data files were compared with those of the unchanged model's unbroken run.

The first attempt differed in 427 of 671 files. The clock, `myTime` and `myIter`, is passed as arguments, and is in no COMMON block.
With those two fields, both of two runs resumed from step 483, and all 671 files were identical.

## Earlier releases

fortran-loads-release-1, fortran-loads-release-2, fortran-loads-release-3 and fortran-loads-release-4 save through each release's own module, and load by value. Types keep their stored letters, so a default logical is still `V4`.

## A size that is first known in the save

A protected region's buffer is made ready at `kedge_protect`, and a new job's restore waits for it. A field's size is known only in its save.
So with 2 GiB and no huge pages, the first save was skipped. So was one after the state had grown, which nobody had foreseen: a state that grows in each interval would never have been saved.

| Way | Verdict |
|---|---|
| `kedge_reserve`, with which the program tells its size | It was built first. The default stayed wrong, and it is deleted. |
| Run the routine when there is no checkpoint | It may need values that the model has not set yet. Python has no routine, and growth is not covered. |
| Prepare a buffer of the process's resident size | That is a guess, and may take several times the state. |
| The rank touches the new pages as part of its copy | Chosen. It waits for nobody, since it can do so with the agent frozen. |

In fortran-first-save-skipped, the saves of 2 and 3 GiB each paused for 1.1 s. The first is the time that 0.4.0 spent in a new job's restore. Promise 6 has to count it, since no copy can go into pages that do not exist.

## The agent's memory

The caches for resharding by field were first bounded by counts, with an estimate of 280 MiB. reshard-by-field-memory has 32 ranks on one node load what 128 saved, where promise 7 allows 456 MiB.
The agent took 539 MiB, and 1,457 MiB with twice the fields, eight times the state and long names and notes. The estimate had left out the garbage collector, a second index for the store's copy, and that each rank read the indexes for itself.

Then the script was also run with 2,000 fields and 256 MiB, whose chunks do not fit in the cache. Promise 7 allows 512 MiB there. The machine was overloaded, so the times are rough.

| Change | The script | The larger run |
|---|---|---|
| A kept region takes 32 bytes, both caches are bounded in bytes, and a node's requests share 32 workers. | 181 MiB | 995 MiB, 276 s |
| Chunks lie outside Go's heap, and one that is in use does not give way. | 161 MiB | 478 MiB, 57 s |
| A round keeps one context, and not one for each request. | | 380 MiB, 60 s |

Ranks that need over 128 MiB of chunks at once still read some again for each small field.

## Under faults

The scenarios `by-value` and `by-value-reshard` give the fault suite's ranks the loops, through two calls of the Go package. Neither found a fault, and each catches a planted bug.
