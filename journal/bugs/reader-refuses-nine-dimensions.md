# reader-refuses-nine-dimensions

Script: `test/privileged/bindings/reader-refuses-nine-dimensions.sh`. A model listed it as a lead, and another showed it on the real programs.

**How it showed.** An array of nine dimensions could not be read, and so `to_xarray().load()` failed for its whole checkpoint.

**Cause.** A box has at most eight dimensions, and every read went through one.

**Fix.** The Go reader gives such an array whole, in its stored order, and Python indexes that. So each read of a part costs the whole array.
