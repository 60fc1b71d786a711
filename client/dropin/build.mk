# What the drop-in libraries share. Each links its own copy, with the names hidden.

DROPIN_OBJECTS := $(patsubst %.c,$(OBJ)/%.o,$(wildcard client/dropin/*.c))

$(patsubst %.c,$(OBJ)/%.o,$(wildcard client/dropin/*.c client/veloc/*.c client/scr/*.c)): $(OBJ)/%.o: %.c \
    $(wildcard client/c/*.h client/c/base/*.h client/dropin/*.h client/veloc/*.h client/scr/*.h)
	@mkdir -p $(@D)
	$(MPICC) -std=gnu11 -fPIC -Iclient/c -Iclient/dropin $(C_WARN) $(CPPFLAGS) $(CFLAGS) -c -o $@ $<

# nodelete: a binding may unload the library while its threads run.
LINK_DROPIN = $(MPICC) -shared -pthread -Wl,-soname,$(@F) -Wl,-z,nodelete -Wl,--no-undefined -Wl,-rpath,'$$ORIGIN' $(LDFLAGS) -o $@ \
    $(filter %.o,$^) -L$(BUILD)/lib -lkedge
