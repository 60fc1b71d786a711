! For build.mk: preprocessed, this names the compiler if Kedge can use it.
#if __flang_major__ >= 19
flang
#elif defined(__GFORTRAN__) && __GNUC__ >= 12
gfortran
#endif
