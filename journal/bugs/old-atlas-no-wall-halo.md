# old-atlas-no-wall-halo

Script: `test/upgrade/restore/old-atlas-no-wall-halo.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A checkpoint of 0.3.0 is restored on another layout. A wall keeps its initial value, with no error.

**Cause,** by the finder's reading. The old record lacks blocks that are all halo, and the router goes by it alone (internal/format/atlas/route.go:143).

**Fix.** None has been tried yet, and the script is expected to fail.
