# second-load-keeps-lost-field

Script: `test/privileged/bindings/second-load-keeps-lost-field.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual: both copies of a saved checkpoint are damaged.

**How it showed.** After `KEDGE_ELOST` the program loads again and gets `KEDGE_OK`. A guarded field that only the lost checkpoint had keeps that checkpoint's value, on some ranks.

**Cause,** by the finder's reading. A failed load forgets which fields it wrote: `end_load` in client/c/calls/fields.c.

**Fix.** None has been tried yet, and the script is expected to fail.
