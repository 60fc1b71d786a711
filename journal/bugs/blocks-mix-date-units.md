# blocks-mix-date-units

Script: `test/privileged/bindings/blocks-mix-date-units.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, of an uncommon type.

**How it showed.** NumPy picks days on one rank and minutes on another. The save succeeds, and the reader gives the year 73978.

**Cause,** by the finder's reading. The unit is only in the note, which `alike` ignores: internal/format/atlas/block.go:232.

**Fix.** None has been tried yet, and the script is expected to fail.
