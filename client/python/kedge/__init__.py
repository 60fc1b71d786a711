"""Checkpoints of NumPy arrays and plain values. See docs/reference/python.md, and data.md there for reading them."""

from ._client import Advice, Client, Info, Level, Status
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
    UnrecordedWarning,
    UnsafeError,
)
from ._handle import Entry
from ._place import Block, Same
from ._ranks import Communicator
from ._reader import Array, Checkpoint, open
from ._saved import Saved

__all__ = [
    "Advice",
    "Array",
    "Block",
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
    "Same",
    "Saved",
    "SkippedError",
    "Status",
    "TimedOutError",
    "UnreachableError",
    "UnrecordedWarning",
    "UnsafeError",
    "open",
]
