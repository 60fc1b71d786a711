# xarray-reversed-slice-wrong-cells

Script: `test/privileged/bindings/xarray-reversed-slice-wrong-cells.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `to_xarray().u.isel(z=slice(None, None, -3))` gives cells 18, 15, ... in place of 19, 16, ...

**Cause,** by the finder's reading. The fault is in `_decompose_slice` of xarray 2023.01, the version that .ci/packages installs. client/python/kedge/_xarray.py:34 passes keys through it, though `Array` itself reads such slices rightly.

**Fix.** None has been tried yet, and the script is expected to fail.
