# A Python load scrambled an array in Fortran's order that 0.1.0 had saved

Script: python-from-0.1. The model that wrote `load` found it with that script, before the change landed. python-from-0.2, python-from-0.3 and python-from-0.4 load the other releases' checkpoints.

**Cause.** `saved.into` fills by index, in the order that the checkpoint names. Release 0.1.0 saved plain bytes with no order, and those were taken to be in C's.

**Fix.** Plain bytes lie in the order of the array that is filled, as they did when that array was protected.
