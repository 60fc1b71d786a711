# libkedge_fortran and kedge.mod, for the Fortran compiler and MPI behind $(MPIFC).

FORTRAN     := $(BUILD)/obj/client/fortran
LIBFORTRAN  := $(BUILD)/lib/libkedge_fortran
FORTRAN_OBJ := $(FORTRAN)/kedge_c.o $(FORTRAN)/kedge.o $(FORTRAN)/descriptor.o

# gfortran passes descriptors to C correctly from version 12.
ifeq ($(HAVE_MPIFC),yes)
ifeq ($(shell [ "$$($(MPIFC) -dumpversion | cut -d. -f1)" -ge 12 ] 2>/dev/null && echo yes),yes)
PARTS += $(BUILD)/include/kedge.mod $(LIBFORTRAN).a $(LIBFORTRAN).so.$(ABI) $(LIBFORTRAN).so
endif
endif

$(FORTRAN)/%.o: client/fortran/%.f90
	@mkdir -p $(@D)
	$(MPIFC) -std=f2018 -fPIC -J$(@D) $(WARN) $(FFLAGS) -c -o $@ $<

$(FORTRAN)/kedge.o: $(FORTRAN)/kedge_c.o

$(FORTRAN)/%.o: client/fortran/%.c $(CORE_HEADERS)
	@mkdir -p $(@D)
	$(MPICC) -std=gnu11 -fPIC -I$(BUILD)/include $(WARN) $(CPPFLAGS) $(CFLAGS) -c -o $@ $<

$(BUILD)/include/kedge.mod: $(FORTRAN)/kedge.o
	install -D -m 644 $(FORTRAN)/kedge.mod $@

$(LIBFORTRAN).a: $(FORTRAN_OBJ)
	@mkdir -p $(@D)
	$(AR) rcs $@ $^

# The archive has no free, which would clash with a static allocator's.
$(LIBFORTRAN).so.$(ABI): $(FORTRAN_OBJ) $(FORTRAN)/free.o client/fortran/free.list $(LIBKEDGE)
	$(MPIFC) -shared -Wl,-soname,$(@F) -Wl,-rpath,'$$ORIGIN' $(LDFLAGS) -Wl,--dynamic-list=client/fortran/free.list \
		-o $@ $(filter %.o,$^) -L$(@D) -lkedge -ldl

$(LIBFORTRAN).so: $(LIBFORTRAN).so.$(ABI)
	ln -sf $(<F) $@
