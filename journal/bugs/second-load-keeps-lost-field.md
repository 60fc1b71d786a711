# A second load left a field of the lost checkpoint

Script: `test/privileged/bindings/second-load-keeps-lost-field.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual: both copies of a saved checkpoint are damaged.

**How it showed.** After `KEDGE_ELOST` the program loads again and gets `KEDGE_OK`. A guarded field that only the lost checkpoint had keeps that checkpoint's value, on some ranks.

**Cause.** A failed load forgets which fields it wrote: `end_load` in client/c/calls/fields.c.

**Fix.** The core remembers the fields that failed loads wrote. A later load fails if its checkpoint lacks one of them, unless the program has dropped it. One that the checkpoint has must be loaded before a save anyway.

**Test.** The script, which failed before the fix.

**Cost.** None.
