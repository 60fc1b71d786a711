# A Fortran set-up undoes the model's own stack limit

Script: `test/e2e/set-up/fortran-set-up-lowers-stack.sh`. A model found it, as a tester.

**How it shows.** A model raises its limit in a start-up routine, which it calls in the loop of a set-up. Its first time step then dies of SIGSEGV at every launch.

**Cause.** Kedge raises the limit for each loop, and put the old one back at its end. It cannot see that the model has asked for the same meanwhile.

**Fix.** After a set-up, which runs the model's own code, the limit stays raised. A save or a load still puts it back, unless the program has set another. A value just below the hard limit would show any change, but a child that inherits it could start no thread.

**Cost.** Children that such a model starts later inherit the raised limit. A routine of fields that itself raises the limit to the hard one still loses that.
