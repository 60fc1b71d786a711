# Equal long doubles were refused for their padding

Script: `test/e2e/python/same-long-double-refused.sh`. A model saw it once in 0.5.0, as a tester. Its trigger is plain use.

**How it showed.** Every save was refused, since two ranks "hold different bytes".

**Cause.** On x86, a store of a long double leaves six of its 16 bytes as they were, and the sum by which ranks are compared counted those.

**Fix.** The core's sum takes them as zeros, for every language. The saved bytes are unchanged. The script failed before the fix. The core does not know a record's padding, so that still counts, as the error says.

**Cost.** Such an array is summed through a buffer of 8 KiB, so it is copied once more.
