# A Python number that changed its type could not be restored

Script: python-integer-grows. A model that tested the clients and connectors found it.

**How it showed.** A generator's 64-bit state was saved as `u8` once its top bit was set. Every launch began with a small seed, an `i8`, and failed to restore it.

**Cause.** The restore took the type from the present value. A time that starts as `0`, or a string or list that grows, fared the same.

**Fix.** If a function with a setter returns a plain Python value, the restore takes the saved type and shape. NumPy's values and blocks must still match.

**Tests.** The script, which failed before, and `test_a_plain_value_may_change_its_type_and_length`.

**Cost.** A list of another length is no longer reported as a mismatch.
