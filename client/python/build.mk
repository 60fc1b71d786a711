# The Python package is installed as its source, for PYTHONPATH or pip.

PYTHON_FILES := client/python/pyproject.toml $(wildcard client/python/kedge/*.py) client/python/kedge/py.typed

PARTS += $(PYTHON_FILES:client/%=$(BUILD)/share/kedge/%)
LINTS += lint-python

$(BUILD)/share/kedge/python/%: client/python/%
	install -D -m 644 $< $@

.PHONY: lint-python
lint-python:
	ruff check .
	ruff format --check .
	$(PYTHON) -m mypy --strict --cache-dir $(BUILD)/mypy client/python/kedge
