# Leads about the bindings and the readers

A model went through these.

| Lead | Outcome |
|---|---|
| Dates in no block read as 1970. | Shown and [fixed](bugs/reader-fills-dates-with-1970.md). |
| An interrupt in Python's `save` is not counted. | Shown on 0.5.0 and [fixed](bugs/python-interrupt-uncounted.md). |
| The reader refuses nine dimensions. | Shown and [fixed](bugs/reader-refuses-nine-dimensions.md). |
| Empty selections in xarray raise. | Shown and [fixed](bugs/xarray-empty-selection-raises.md). |
| A region of over 16 TiB is called malformed. | Shown and [fixed](bugs/huge-region-called-malformed.md). |
| Go's `Close` gives the wrong reason. | Go and Python now give the core's own message. |
| A load leaves cells out, and the next save has that array as `Same`. | Tried: the save is refused, and names the array. |
| A staged file is written in the same tick. | The script staged-same-tick covers it. |
| A derived type's addresses are saved. | `TestFortranRefusesExpressionsAndDerivedTypes` shows that no derived type compiles. |
| A `Same` view whose axes are not in C's order pauses for too long. | Shown and [fixed](bugs/python-same-view-pause.md). |
| The search for an output's file or stream lengthens a pause. | Shown, and open for [Python](bugs/python-output-pause.md) and [C++](bugs/unused-stream-pause.md). |
| Python loads into a copy that has a name. | Shown, and [open](bugs/python-loads-into-copy.md). |
| `Same` of equal dicts in different orders is refused. | Left. A dict's order is part of what comes back, so one rank's cannot stand for another's. |
| An `array.array` comes back as a NumPy array. | Left, and the manual now says so. `saved.into` fills the original. |
| `character(kind=4)` and `logical(16)` have no `kedge_field`. | Shown and [fixed](bugs/fortran-wide-kinds-lack-field.md). |
| `to_xarray` leaves out default logicals and `real(16)`. | Left. They are stored as opaque values, which indexing the checkpoint gives. |
| gfortran gives a program's own dummy a wrong descriptor. | The forms were run again with 12.2 and 16.2. Kedge saves what the program itself reads there, or refuses. |
| Copy-on-write uses up a process's mappings. | Shown and [fixed](bugs/cow-exhausts-mappings.md). |
| A field on an OpenMP worker's stack is guarded, and a later call faults under the lock. | Shown and [fixed](bugs/guarded-worker-stack-hangs.md). |
| In Python, a late rank skips the block of a failed load, and a collective call in its `finally` hangs. | It did not show in three launches of three ranks that came a second apart. |
| `cells(2:0)%salt` is refused. | It is a form of [the open bug about empty sections](bugs/fortran-empty-array-refused.md). `cells(2:1)%salt`, which the message advises, was saved and loaded. |
| New agents accept the library of 0.5.0. | They do, and it resumes exactly. But they also accepted its agents, which is [fixed](bugs/last-release-meets-new-cluster.md). |
| The copies that gfortran makes of components lengthen a pause. | Left. The compiler makes them in the caller, before Kedge runs, and [each other form of the call](bugs/fortran-component-overflows-stack.md) was worse. |
| A pause was long on an Intel machine, and nothing has run under Arm's memory order. | Not tried, since only one kind of machine was at hand. |
| Equal long doubles are refused as `Same`. | Shown and [fixed](bugs/same-long-double-refused.md). |
| A list that holds an empty `numpy.void` cannot be loaded. | Shown and fixed, since `frombuffer` refuses a type of no bytes. `test_every_value_comes_back` has the case. |
| On the same ranks, a `Same` loads as a block of its shape, and the reverse. A tile that moves unchanged keeps its own saved halo. | Seen by a tester, and right. Each gets exactly the bytes that it saved. Beside blocks that have changed, that halo is [an open bug](bugs/unmoved-block-keeps-stale-halo.md). |
