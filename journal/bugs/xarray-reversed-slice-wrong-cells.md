# xarray got the wrong cells for a falling slice

Script: `test/privileged/bindings/xarray-reversed-slice-wrong-cells.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `to_xarray().u.isel(z=slice(None, None, -3))` gives cells 18, 15, ... in place of 19, 16, ...

**Cause.** The fault is in `_decompose_slice` of xarray 2023.01, the version that .ci/packages installs. client/python/kedge/_xarray.py:34 passes keys through it, though `Array` itself reads such slices rightly.

**Fix.** Kedge makes each slice rise before xarray's adapter sees it, and turns the result round. Passing only basic keys straight to the reader would have left the fault wherever a slice stands beside a list of indices. `xarray-slices-match-numpy` compares 3,000 seeded selections with NumPy's.

**Test.** The script, which failed before the fix.

**Cost.** None.
