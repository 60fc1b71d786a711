# A local Fortran record was refused for what lay in its unset part

Script: fortran-unset-record. A model that checked the fixes of the client libraries found it.

**How it showed.** A routine protected a local record of a counter and 365 daily means, and had set only the first mean. Every checkpoint was refused for an allocatable component. It had worked with 0.3.0.

**Cause.** The guard of fortran-allocatable.md searches records for array descriptors. Earlier calls, such as one that printed an array, had left true descriptors on the stack where the record now lay.

**Fix.** Records on the calling thread's stack are not searched. Asking that the descriptor point to a whole live allocation would not help, since one that is left over from passing an allocatable array does that too.

**Test.** The script, which fails without the fix.

**Cost.** A local record that does have an allocatable component is accepted, as it was in 0.3.0. A record elsewhere can still be refused if it was assigned from a local one with unset parts; setting them is the way on.

**Superseded.** A derived type no longer compiles (../state-by-value.md). The search for descriptors has gone, and this script with it. TestFortranRefusesExpressionsAndDerivedTypes takes its place.
