"""These tests need an agent at KEDGE_SOCKET. `go test ./test/bindings` provides one."""

import uuid

import kedge
import pytest


@pytest.fixture
def connect():
    """Begins a new run."""
    return lambda **options: kedge.Client("pytest", run=uuid.uuid4().hex, rank=0, size=1, **options)


@pytest.fixture
def k(connect):
    with connect() as client:
        yield client


@pytest.fixture
def save(connect):
    """Saves values in a run of their own."""

    def save(state, step=1, level=kedge.Level.SAVED):
        with connect() as k:
            k.save(step, state, required=True)
            return k.wait(level)

    return save
