# libkedge: the client core.

CORE_SOURCES := $(wildcard client/c/*/*.c)
CORE_OBJECTS := $(CORE_SOURCES:%.c=$(OBJ)/%.o)
CORE_HEADERS := $(patsubst client/c/%,$(BUILD)/include/%,client/c/kedge.h client/c/kedge_mpi.h)
LIBKEDGE     := $(BUILD)/lib/libkedge.so

PARTS += $(CORE_HEADERS) $(BUILD)/lib/libkedge.a $(LIBKEDGE).$(ABI) $(LIBKEDGE)

$(CORE_HEADERS): $(BUILD)/include/%: client/c/%
	install -D -m 644 $< $@

$(CORE_OBJECTS): $(OBJ)/%.o: %.c $(wildcard client/c/*.h client/c/*/*.h)
	@mkdir -p $(@D)
	$(CC) -std=gnu11 -fPIC -pthread $(C_WARN) $(CPPFLAGS) $(CFLAGS) -c -o $@ $<

# One object whose only global names are the API, so that not even the static
# library can clash with a name in the application. Its variables have sections of
# their own, by which a rehearsal tells them from the application's.
$(OBJ)/kedge.o: $(CORE_OBJECTS)
	$(CC) -r -nostdlib -o $@ $^
	$(OBJCOPY) --wildcard --keep-global-symbol='kedge_*' --rename-section .bss=.kedge.bss --rename-section .data=.kedge.data $@

$(BUILD)/lib/libkedge.a: $(OBJ)/kedge.o
	@mkdir -p $(@D)
	$(AR) rcs $@ $<

# nodelete: a dlclose must not unmap the code of a running helper thread.
$(LIBKEDGE).$(ABI): $(OBJ)/kedge.o
	@mkdir -p $(@D)
	$(CC) -shared -pthread -Wl,-soname,$(@F) -Wl,--no-undefined -Wl,-z,nodelete $(LDFLAGS) -o $@ $<

$(LIBKEDGE): $(LIBKEDGE).$(ABI)
	ln -sf $(<F) $@
