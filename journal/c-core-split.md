# The C core, in parts

Every file of the core included one header, and could touch any of about 100 fields of `struct kedge`. The calls between the files formed one cycle. A model split them without changing what they do.

| Part | Owns | Uses |
|---|---|---|
| `base` | The settings, the error, lists, threads and copies | |
| `snapshot` | The lock, the helper thread, the buffers and the guard | `base` |
| `session` | The connection, and the count of calls and skips | `snapshot` |
| `regions` | The regions, the files, and the probed checkpoint's list | `snapshot` |
| `outputs` | The appended files | `session`, `regions` |
| `calls` | The order of the steps in an open, a save, a load and a close | all |

## Which way the arrows run
The first guess put `regions` and `session` below `snapshot`, since a snapshot reads the regions and sends on the link. But a region that moves must first be copied, and a lost link voids the snapshot. That order needed callbacks.
With `snapshot` at the bottom, its needs are plain arguments: a call hands it the list of regions, and a notice carries the link's descriptor.

The other cycles ran through one question each. The planner and the check of unfilled regions asked whether a loop was under way, and are now told. Two calls about outputs asked how far the run had got, and now begin in `calls`.

## How the state is hidden
| Way | Verdict |
|---|---|
| One struct that embeds each part's | Every file would still see every field. |
| Each function takes only its own part | Nearly all can fail, and need the handle's error and rank too. |
| **The handle points to structs that only their directories define** | The compiler refuses a stranger. It costs six small allocations at the open. |

cgo compiles the core as one unit, where nothing is hidden, so only `make` enforces this. A test also checks the includes, and the symbols of each part's object, since a call to a function of `kedge.h` needs no telling include. Each check failed when a wrong edge was planted.

A region's own record is still open to the parts above, and `snapshot` writes its offset.

## The pause
These are the calling thread's processor times for 2,000 arrays of 1 KiB, where the added calls would show most. Each is the median of 21 saves. Old and new ran alternately, on a very busy machine.

| Saved as | Before, in ms | After |
|---|---|---|
| Regions | 0.82, 0.88, 0.92 | 0.89, 0.90, 0.93 |
| Fields, asking for the list at each use | 2.15, 2.24, 2.27 | 2.19, 2.36, 2.62 |
| Fields, asking once for each | 2.34, 2.35, 2.44, 2.49, 2.61 | 1.66, 2.34, 2.41, 2.45, 2.59 |

The fastest saves of regions took 0.70 ms before, and 0.69 ms after. The exported symbols and the installed headers are the same.
