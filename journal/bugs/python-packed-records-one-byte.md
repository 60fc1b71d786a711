# python-packed-records-one-byte

Script: `test/privileged/bindings/python-packed-records-one-byte.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, of an uncommon type.

**How it showed.** Only the first byte of each record of a ctypes array of packed structures is saved. The checkpoint is durable, the load succeeds, and the rest is 0.

**Cause,** by the finder's reading. Format "B" with one dimension is taken for plain bytes without a look at `itemsize`: client/python/kedge/_types.py:22.

**Fix.** None has been tried yet, and the script is expected to fail.
