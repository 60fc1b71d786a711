# python-column-major-view-pause

Script: `test/privileged/bindings/python-column-major-view-pause.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `u[1:-1, 1:-1]` of 800 MB in Fortran's order pauses for 1.2 to 1.7 s at every save. A copy takes 0.08 s, and the same view in C's order 0.05 s.

**Cause,** by the finder's reading. A view that is not dense is stored in C's order, and so transposed by element: client/python/kedge/_memory.py:64.

**Fix.** None has been tried yet, and the script is expected to fail.
