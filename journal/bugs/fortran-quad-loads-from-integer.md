# fortran-quad-loads-from-integer

Script: `test/privileged/bindings/fortran-quad-loads-from-integer.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** An `integer(16)` loads into a `real(16)` with no error.

**Cause.** Both are `V16`, and `floats=` was not compared, because [releases before 0.4.0](nan-long-double.md) saved a `real(16)` without it.

**Fix.** An `integer(16)` is now described with `floats=none`, and a load is refused if both sides have the key and differ. The atlas has it too, so the rule holds on another layout, and between the ranks of one save.
Where a record of 0.4.0 or 0.5.0 lacks it, the plan compares the bundles' own descriptions. `TestIntegersAndQuadruplePrecisionDiffer` covers those.

**What is left.** An `integer(16)` that an earlier release saved still loads into a `real(16)`. Its description is that of a `real(16)` of 0.3.0, which must load.
The record's age does not tell them apart, since `kedge import` gives old descriptions a new record. **Cost.** None.
