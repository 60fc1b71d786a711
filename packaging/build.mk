# What build systems, shells and administrators need, and the release archive.

PKGCONFIG := $(BUILD)/lib/pkgconfig/kedge.pc \
	$(if $(filter %/kedge.mod,$(PARTS)),$(BUILD)/lib/pkgconfig/kedge-fortran.pc)
CMAKE_FILES := $(addprefix $(BUILD)/lib/cmake/Kedge/,KedgeConfig.cmake KedgeConfigVersion.cmake)
SITE_FILES  := $(addprefix $(BUILD)/share/kedge/,kedge.conf kedge-agent@.service 70-kedge-userfaultfd.rules)
SOURCE_COPIES := $(addprefix $(BUILD)/share/kedge/,LICENSE $(wildcard docs/*.* docs/reference/*.* examples/CMakeLists.txt examples/*/*.*))
BASH_COMPLETION := $(BUILD)/share/bash-completion/completions/kedge
ZSH_COMPLETION  := $(BUILD)/share/zsh/site-functions/_kedge
FISH_COMPLETION := $(BUILD)/share/fish/vendor_completions.d/kedge.fish
COMPLETIONS     := $(BASH_COMPLETION) $(ZSH_COMPLETION) $(FISH_COMPLETION)

PARTS += $(PKGCONFIG) $(CMAKE_FILES) $(SITE_FILES) $(SOURCE_COPIES) $(COMPLETIONS)

define fill_version
	@mkdir -p $(@D)
	sed 's/@VERSION@/$(VERSION)/' $< >$@
endef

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
$(COMPLETIONS): go.mod | $(KEDGE)
	@mkdir -p $(@D)
	$(KEDGE) completion $(dialect) >$@

# The archive is a prefix: unpack it anywhere.
DIST    ?= dist
RELEASE  = kedge-$(VERSION)-linux-$(shell $(GO) env GOARCH)

.PHONY: dist
dist: all
	rm -rf "$(DIST)/$(RELEASE)"
	$(call stage,$(DIST)/$(RELEASE))
	cd "$(DIST)" && tar --owner=0 --group=0 --sort=name --remove-files -czf $(RELEASE).tar.gz $(RELEASE) \
	  && sha256sum $(RELEASE).tar.gz >$(RELEASE).tar.gz.sha256
