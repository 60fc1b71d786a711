# fortran-component-overflows-stack

Script: `test/privileged/bindings/fortran-component-overflows-stack.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The manual's `cells%salt`, for 2 million cells, dies of SIGSEGV under `-Ofast` with a stack of 8 MiB.

**Cause.** gfortran [copies a component](../state-by-value.md) in the caller, and `-Ofast` puts that copy on the stack. Kedge has not been called yet when the stack overflows.

**Fix.** While a loop of `kedge_saving` or `kedge_loading` runs, the soft limit of the stack is lifted to the hard one, and then put back, so that later children do not inherit it.
Linux looks at the limit each time that the main thread's stack grows.

**Not chosen.** A `bind(c)` procedure gets no copy, but shifts the program's array. A new call that takes two elements and a shape would leave the manual's call crashing.

**What is left.** A hard limit, or the fixed stack of another thread, can still be too small. Such a program needs `-fno-stack-arrays`, as it would for any call of its own with that argument.
**Cost,** by reasoning: up to four system calls at each turn of a loop, and the stack's pages stay in memory.
