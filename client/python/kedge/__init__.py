"""Checkpoints for NumPy arrays and other buffers. See docs/integrate.md, and docs/data.md for reading them."""

from ._client import Advice, Client, Communicator, Entry, Info, Level, Status
from ._errors import (
    DeniedError,
    Error,
    InvalidError,
    LostError,
    MismatchError,
    NoAgentError,
    NoCheckpointError,
    NoRoomError,
    ReplacedError,
    ResourceError,
    SkippedError,
    TimedOutError,
    UnreachableError,
    UnsafeError,
)
from ._reader import Array, Checkpoint, open

__all__ = [
    "Advice",
    "Array",
    "Checkpoint",
    "Client",
    "Communicator",
    "DeniedError",
    "Entry",
    "Error",
    "Info",
    "InvalidError",
    "Level",
    "LostError",
    "MismatchError",
    "NoAgentError",
    "NoCheckpointError",
    "NoRoomError",
    "ReplacedError",
    "ResourceError",
    "SkippedError",
    "Status",
    "TimedOutError",
    "UnreachableError",
    "UnsafeError",
    "open",
]
