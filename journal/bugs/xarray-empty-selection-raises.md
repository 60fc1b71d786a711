# xarray-empty-selection-raises

Script: `test/privileged/bindings/xarray-empty-selection-raises.sh`. A model listed it as a lead, and another showed it on the real programs.

**How it showed.** A selection by an empty list raised `ValueError`. That was 387 of 1,200 random pairs of selections.

**Cause.** The adapter of xarray 2023.01 fails as it turns an empty list into a slice.

**Fix.** An empty selection is answered without the adapter. All 1,200 then equal those of an array in memory. It costs nothing.
