# What build systems, shells and administrators need.

PKGCONFIG   := $(BUILD)/lib/pkgconfig/kedge.pc
MODULEFILE  := $(BUILD)/share/modulefiles/kedge/$(VERSION)
CMAKE_FILES := $(addprefix $(BUILD)/lib/cmake/Kedge/,KedgeConfig.cmake KedgeConfigVersion.cmake)
SITE_FILES  := $(addprefix $(BUILD)/share/kedge/,kedge.conf kedge-agent@.service 70-kedge-userfaultfd.rules)
SOURCE_COPIES := $(addprefix $(BUILD)/share/kedge/,LICENSE $(wildcard docs/*.* docs/reference/*.* internal/format/*.md examples/CMakeLists.txt examples/*/*.*))
BASH_COMPLETION := $(BUILD)/share/bash-completion/completions/kedge
ZSH_COMPLETION  := $(BUILD)/share/zsh/site-functions/_kedge
FISH_COMPLETION := $(BUILD)/share/fish/vendor_completions.d/kedge.fish
COMPLETIONS     := $(BASH_COMPLETION) $(ZSH_COMPLETION) $(FISH_COMPLETION)

PARTS += $(PKGCONFIG) $(MODULEFILE) $(CMAKE_FILES) $(SITE_FILES) $(SOURCE_COPIES) $(COMPLETIONS)

# With these, an install builds the libraries that depend on a site's MPI and Fortran compiler.
SRC         := $(BUILD)/share/kedge/src
MPI_SOURCES := $(addprefix $(SRC)/,client/compilers.mk \
	$(wildcard client/c/*.h client/c/base/*.h $(patsubst %,client/%/*.*,dropin fortran scr veloc)))
PARTS += $(MPI_SOURCES) $(SRC)/Makefile

$(MPI_SOURCES): $(SRC)/%: %
	@install -D -m 644 $< $@

$(SRC)/Makefile: packaging/Makefile.in Makefile
	$(fill_version)

$(MODULEFILE): packaging/modulefile.in Makefile
	$(fill_version)

$(PKGCONFIG): $(BUILD)/lib/pkgconfig/%: packaging/%.in Makefile
	$(fill_version)

$(CMAKE_FILES): $(BUILD)/lib/cmake/Kedge/%: packaging/%.in Makefile
	$(fill_version)

$(SITE_FILES): $(BUILD)/share/kedge/%: packaging/%
	@install -D -m 644 $< $@

$(SOURCE_COPIES): $(BUILD)/share/kedge/%: %
	@install -D -m 644 $< $@

$(BASH_COMPLETION): dialect := bash
$(ZSH_COMPLETION):  dialect := zsh
$(FISH_COMPLETION): dialect := fish
$(COMPLETIONS): go.mod packaging/completion/main.go
	@mkdir -p $(@D)
	GOOS= GOARCH= CGO_ENABLED=0 $(GO) run ./packaging/completion completion $(dialect) >$@
