# fortran-component-overflows-stack

Script: `test/privileged/bindings/fortran-component-overflows-stack.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The manual's `cells%salt`, for 2 million cells, dies of SIGSEGV under `-Ofast` with a stack of 8 MiB.

**Cause,** by the finder's reading. client/fortran/forward.F90 makes gfortran copy the component in the caller, and `-Ofast` puts the copy on the stack.

**Fix.** None has been tried yet, and the script is expected to fail.
