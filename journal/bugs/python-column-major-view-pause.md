# python-column-major-view-pause

Script: `test/privileged/bindings/python-column-major-view-pause.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `u[1:-1, 1:-1]` of 800 MB in Fortran's order pauses for 1.2 to 1.7 s at every save. A copy takes 0.08 s, and the same view in C's order 0.05 s.

**Cause.** A view with gaps was always stored in C's order, and the core gathered it one element at a time, with a cache miss for each.

**Fix.** A view is stored in Fortran's order if its first axis has a smaller stride than its last. Where neither order fits, as after `transpose(0, 2, 1)`, the core gathers in tiles of 32 by 32.
The script's pause is now 0.15 s, beside a copy of 0.08 s. `test_views_with_their_axes_in_any_order_come_back` checks the cells.

**What was left,** until [a later fix](python-same-view-pause.md). A view that is declared `Same` stays in C's order, since other ranks may hold copies of it in that order, and their saves would be refused.
It is transposed twice, once for its sum. Slabs of tiles took the pause of 800 MB from 4.2 s to 1.3 s, which is still over the bound. To store only large ones by their strides would refuse a job once its array has grown.

**Cost.** `saved[name]` gives such a view back in Fortran's order.
