# Python passes its state by value

## The problem

`protect` remembered an array, and Python programs rebind and swap their arrays. To learn what a name meant, 0.4.0 searched the caller's frames, read its bytecode,
and called getters and setters in an order of its own. That took 786 lines, and nine bugs stayed open, four with wrong answers. In each, two programs that need different
answers looked alike.

## The choice

`save` takes the values, and inside `with k.load()` the program's own statements give the order. Nothing is left to infer.

- `load(into={...})` was rejected. Its targets are evaluated before the step is known, which is python-level-by-step-unsaved again.
- Pickle was rejected. A load would run code from the store, and no other reader could open a value.
- Making every value an array, as setters did, changes values: a list of 64-bit integers becomes floats. Even giving a `float` for a `numpy.float64` is wrong,
  since NumPy 2 multiplies a `float32` array by the one in single precision, and by the other in double. So a field's description says what it stood for, in `value=`.
  The atlas carries that too, which lets `saved[name]` work on another number of ranks.
- A list, tuple or dict is one field of JSON, which `kedge export` leaves legible. Each array in it is a field of its own, so it is not copied twice, the NaN guard sees it, and xarray opens it.
  A field for every leaf would reach the limit of 4,096 described arrays with seven states of Python's random generator.
- Subclasses such as named tuples and masked arrays are refused, since they would come back as something else.
- `saved[name]` refuses a block. It would have the shape of the old split, and the program would save it at the new offset.
- A save is one C call, `kedge_save_fields`. With the core's loop in Python, a `KeyboardInterrupt` could come between any two calls, and a handler could not know how many had been made.
- `saved.into(name, u[mask])` fills a copy. The load fails if the copy is freed before the caller has got past that call, which is a fact, unlike a count of references.
  At first the test came within `into`, and missed the copy before Python 3.11, where the caller's stack still holds it. Now a weak reference's callback compares the caller's instruction, and the block's end raises.
  A rule that every target must outlive the block was built too. It needs no frame, but refused right programs that load through a scratch array, such as test_a_load_goes_by_index_and_leaves_the_gaps.
  A copy that has a name, even as the parameter of the program's own function, may be such an array, and is not refused.

Three mistakes were found by tests. Untyped bytes were loaded in C's order (bugs/python-untyped-order.md). Debian's xarray could not write dates in days, and nanoseconds end in the year 2262,
so it gets integers with CF units. And one line was a syntax error in Python 3.9, which neither linter saw. The tests then passed on Python 3.9, 3.11 and 3.14, with NumPy 2.0, 1.24 and 2.5.

## The pause

Four ranks of 96 MiB and their agent were held to four cores. Each rank timed the whole Python call, with the building of its dict and blocks. A run gives the median over
the ranks and the last five of eight checkpoints, and the three programs ran in turn. Release 0.4.0 was given arrays, for which it searches the frames, and functions, for which it does not.

The machine had a load of 70 to 130 on 32 cores, so the wall times are noisy, and the processor time of the calling thread is the better guide. These are milliseconds, as the median and range of the runs.

| Fields | Runs | Clock | 0.4.0, arrays | 0.4.0, functions | By value |
|---|---|---|---|---|---|
| 3, copied | 5 | wall | 120 (41–349) | 13.9 (12.7–26.2) | 13.6 (12.3–17.7) |
| | | processor | 48 (40–50) | 8.9 (7.1–9.5) | 8.7 (8.6–9.5) |
| 3, copy-on-write | 5 | wall | 108 (59–131) | 2.8 (2.2–4.8) | 2.5 (2.3–7.2) |
| | | processor | 42 (35–45) | 2.5 (2.2–2.7) | 2.5 (2.3–2.8) |
| 3,000 | 3 | wall | 131 (86–310) | 95 (90–259) | 40 (36–44) |
| | | processor | 66 (64–71) | 67 (57–75) | 28 (27–29) |
| 3,000 blocks | 3 | wall | 95 (91–121) | 112 (108–134) | 57 (54–66) |
| | | processor | 65 (60–74) | 97 (92–97) | 41 (40–44) |

The gain is all in Python. The core's own part at 3,000 fields rose from about 17 ms to 23 ms, since it now describes each field at each save. A quiet node of 32 ranks was not measured.

A ctypes structure is slow to make, so each is kept for the next save. At first they were found by all their arguments, and listing 3,000 arrays took 13 to 18 ms, or 36 to 46 ms for blocks.
Blocks then only just matched 0.4.0. Finding them by name and comparing the arguments, with a short cut for places given as tuples, brought that to 8 to 10 ms, and 17 to 19 ms.
A test then showed that a name given twice freed a structure that was still listed, so Python now refuses that before the core reads the list.

## Veros

Veros 1.6.2 ran its ACC set-up for 200 steps, on 2 by 2 ranks under Open MPI 5, with the NumPy backend. Its code was unchanged. A driver called `step`, and every 25 steps saved the 27 variables
that Veros marks for restarts, and its diagnostics' 53 in one nested dict. Veros replaces its arrays at each step, so the load assigned from `saved[name]`.

`kedge run` had four nodes in two racks, and a spare. At step 90 a node was killed and its disk wiped. The spare took its rank, and the job resumed from step 75.
The SHA-256 of all 80 variables on all ranks equalled that of a run with no Kedge. So it did when rank 0's node was killed at step 130. As a control, the same trial with one tendency left unassigned gave another digest.
Veros was not tried with JAX, or on another number of ranks.
