# A second Python file on an output's descriptor, opened after a save, loses saved rows

A model found it in 0.5.0, on the real programs.

**How it showed.** After its first save, a model printed through `open(1, "w", closefd=False)`. After one kill, the output lacked steps 1 to 3.

**Cause.** A second file on a known descriptor touches none of the files that the binding has found.

**Fix.** Python raises the audit event `open` for it. A hook counts those for each descriptor, and a new one starts a search.

**Test.** `test/privileged/outputs/python-second-file-loses-rows.sh` failed before the fix.

**Cost.** Once an output is open at a save or load, each audit event of the interpreter costs one short call. That was not measured.

**Elsewhere.** C's streams are listed at each call.
