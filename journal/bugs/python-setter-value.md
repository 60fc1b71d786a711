# Values came back changed through a setter

Script: python-setter-value. A model that tested the client libraries found it.

**How it showed.** Bytes lost their trailing zeros, and a list of 64-bit integers came back rounded.

**Cause.** NumPy drops zeros when a byte string is read out of an array, and turns a list of small and very large integers into floats.

**Fix.** Bytes are handed back from the raw memory, with the stored type unchanged, so older checkpoints give the right bytes too. Any other value is compared with the array that NumPy made of it, and refused if they differ.

**Test.** `test_a_setter_gets_the_exact_value` and `test_refuses_a_value_that_an_array_would_change`, and the script. **Cost.** A list of mixed types is walked at each checkpoint.
