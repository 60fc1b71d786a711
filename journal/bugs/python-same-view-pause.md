# A transposed `Same` view pauses a save for too long

Script: `test/privileged/bindings/python-same-view-pause.sh`. A model found it as it tested [another fix](python-column-major-view-pause.md). Its trigger is plain use, but it takes hundreds of megabytes that are the same on every rank.

**How it showed.** `Same(u[1:-1, 1:-1])` of 800 MB in Fortran's order paused for 1.71 s on a busy machine. The same view in C's order took 0.59 s, and a copy 0.10 s.

**Cause.** All ranks must store a `Same` in one order, and others may hold copies of the view in C's. So it is transposed, once for the sum in its description and once for its copy.

| Tried | Outcome |
|---|---|
| Store it by its strides | It was taken back, since it refused a job whose other ranks have such copies. |
| Transpose in slabs of tiles | It was kept. The pause fell from 4.2 s to 1.3 s. |
| Transpose four by four in SSE registers, and prefetch the next plane | It was built and undone. The script's pause was 0.56 s against 0.19 s in C's order, and 0.50 s against 0.17 s without it. |
| Sum only while copying | It was not built. The descriptions go into the snapshot's table before the copy begins, and one transposition would still cost about five copies. |

**Fix.** Each rank stores the array in its own order, and ranks are compared by [a sum that no order changes](../a-sum-in-any-order.md). A restore on another number of ranks transposes, as it does for blocks. The script's pause fell from 0.69 s to 0.12 s, as in C's order, on a busy machine.

**Test.** The script, which failed before the fix. `client/python/tests/test_same.py` tries the sum, and `test/reshard/testdata/test_same.py` tries ranks with different orders.

**Cost.** `saved[name]` gives such a view back in Fortran's order. A view of over 8 dimensions is still transposed in the pause, since a restore could not do it. So is the copy of a view whose axes are in neither order, as for any field.
