# A derived type's allocatable component was saved as an address

Script: fortran-allocatable. A model that reproduced the known bugs wrote it.

**How it showed.** Every resume crashed, since the restore put the old process's address into the component.

**Cause.** A derived type reaches Kedge as bytes of a known size.

**Fix.** A checkpoint looks through the first record of such a region for a gfortran array descriptor: a mapped address, and an offset that agrees with the strides and bounds after it.
Refusing any mapped address was rejected, because padding and fields that are not yet set often hold one. The check is at the checkpoint, since the component may be allocated after the protect.

**Test.** The script, which fails on 0.3.0.

**Cost.** None. Scalar pointers, deferred-length strings, local records (see fortran-unset-record.md) and other compilers' descriptors are not seen. fortran-later-record.md extends the search to later records.

**Superseded.** A derived type no longer compiles (../state-by-value.md). The search for descriptors has gone, and this script with it. TestFortranRefusesExpressionsAndDerivedTypes takes its place.
