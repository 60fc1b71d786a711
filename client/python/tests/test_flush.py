"""A save flushes every Python file over an output, or refuses, and never lists the interpreter's objects."""

import bz2
import codecs
import gc
import io
import logging
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kedge
import pytest

APPEND = os.O_WRONLY | os.O_APPEND


class Table(io.TextIOWrapper):
    pass


class AgedText(io.TextIOWrapper):
    def __init__(self, path):
        gc.collect()
        super().__init__(open(path, "ab"))  # noqa: SIM115


class AgedBuffer(io.BufferedWriter):
    def __init__(self, path):
        gc.collect()
        raw = io.FileIO(path, "a")
        self.decoy = io.BufferedWriter.__new__(io.BufferedWriter)  # as one that another thread is making
        super().__init__(raw)

    def write(self, text):
        return super().write(text.encode())


class AgedRaw(io.FileIO):
    def __init__(self, path):
        gc.collect()
        with io.FileIO(os.devnull) as self.decoy:
            pass
        super().__init__(path, "a")


class Tee(io.RawIOBase):
    def __init__(self, file):
        self.file = file

    def writable(self):
        return True

    def fileno(self):
        return self.file.fileno()

    def write(self, data):
        return self.file.write(data)

    def close(self):
        self.file.close()
        super().close()


def over_a_later_class(path, _):
    class Later(Tee):
        def writable(self):
            return True

    return io.TextIOWrapper(Later(open(path, "ab")))


def over_a_binary_file(path, k):
    binary = open(path, "ab")  # noqa: SIM115
    k.save(0, {}, required=True)
    return io.TextIOWrapper(binary)


def over_a_raw_file(path, k):
    raw = io.FileIO(path, "a")
    k.save(0, {}, required=True)
    return Table(io.BufferedWriter(raw))


def beside_another_file(path, k):
    first = open(path, "a")  # noqa: SIM115
    k.save(0, {}, required=True)
    second = open(first.fileno(), "a", closefd=False)  # noqa: SIM115
    second.first = first
    return second


WAYS = {
    "open": lambda path, _: open(path, "a"),  # noqa: SIM115
    "update": lambda path, _: open(path, "a+"),  # noqa: SIM115
    "pathlib": lambda path, _: Path(path).open("a"),  # noqa: SIM115
    "fdopen": lambda path, _: os.fdopen(os.open(path, APPEND), "a"),
    "codecs": lambda path, _: codecs.getwriter("utf-8")(open(path, "ab")),  # noqa: SIM115
    "logging": lambda path, _: logging.FileHandler(path)._open(),
    "later text": over_a_binary_file,
    "later buffer": over_a_raw_file,
    "own stream": lambda path, _: io.TextIOWrapper(io.BufferedWriter(Tee(io.FileIO(path, "a")))),
    "two own streams": lambda path, _: io.TextIOWrapper(Tee(io.BufferedWriter(Tee(open(path, "ab"))))),  # noqa: SIM115
    "two buffers": lambda path, _: io.TextIOWrapper(io.BufferedWriter(open(path, "ab"), 1 << 20)),  # noqa: SIM115
    "later class": over_a_later_class,
    "aged text": lambda path, _: AgedText(path),
    "aged buffer": lambda path, _: AgedBuffer(path),
    "aged raw file": lambda path, _: io.TextIOWrapper(AgedRaw(path)),
    "second file": beside_another_file,
}


@pytest.fixture(params=[(700, 10, 10), (1, 1, 1), (2, 0, 0), (0, 0, 0)], ids=["usual", "eager", "ageing", "off"])
def collector(request):
    """A file may be in any generation by the time that it is looked for."""
    before = gc.get_threshold()
    gc.set_threshold(*request.param)
    yield
    gc.set_threshold(*before)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.usefixtures("collector")
def test_a_save_flushes_a_file_without_a_search(k, tmp_path, monkeypatch, way):
    path = k.output_path(tmp_path / "rows")
    with WAYS[way](path, k) as rows:
        rows.write("1\n")
        with monkeypatch.context() as patch:
            patch.delattr(gc, "get_objects")
            k.save(1, {}, required=True)
        assert path.read_text() == "1\n"


def test_a_save_flushes_each_of_many_buffers(k, tmp_path):
    path = k.output_path(tmp_path / "rows")
    with io.BufferedWriter(io.BufferedWriter(open(path, "ab"))) as rows:
        rows.write(b"1\n")
        k.save(1, {}, required=True)
        assert path.read_text() == "1\n"


@pytest.mark.parametrize(("mode", "buffering"), [("a", -1), ("ab", -1), ("ab", 0)])
def test_a_program_may_ask_its_file_while_another_thread_makes_one(k, tmp_path, mode, buffering):
    with open(k.output_path(tmp_path / "rows"), mode, buffering) as rows:
        rows.decoy = io.BufferedWriter.__new__(io.BufferedWriter)
        assert rows.writable()
        k.save(1, {}, required=True)


def test_a_file_that_never_calls_tell_is_not_mistaken_for_another_threads(k, tmp_path):
    path = k.output_path(tmp_path / "rows")
    stream, rows = Tee(io.FileIO(path, "a")), Table.__new__(Table)
    gc.collect()
    stream.decoy = io.BufferedWriter.__new__(io.BufferedWriter)
    rows.__init__(stream)
    with rows:
        rows.write("1\n")
        k.save(1, {}, required=True)
        assert path.read_text() == "1\n"


def test_a_bare_descriptor_is_refused_until_it_is_declared(k, tmp_path):
    name = tmp_path / "rows"
    fd = os.open(k.output_path(name), APPEND)
    with pytest.raises(kedge.InvalidError, match=rf'k\.output_flushed\("{name}"\)'):
        k.save(1, {}, required=True)
    k.output_flushed(name)
    k.save(1, {}, required=True)
    os.close(fd)


def test_a_compressor_over_a_known_file_is_refused(k, tmp_path):
    with open(k.output_path(tmp_path / "rows"), "ab") as file:
        k.save(1, {}, required=True)
        with bz2.BZ2File(file, "a") as packed:
            packed.write(b"1\n")
            with pytest.raises(kedge.InvalidError, match="compressed"):
                k.save(2, {}, required=True)


def test_a_followed_file_still_says_whether_it_is_writable(k, tmp_path):
    path = k.output_path(tmp_path / "rows")
    with open(path) as reader, open(path, "a") as writer:
        assert writer.writable()
        assert not reader.writable()
    with pytest.raises(ValueError, match="closed"):
        writer.writable()


@pytest.mark.usefixtures("collector")
def test_a_file_that_the_program_lets_go_of_is_closed_at_once(k, tmp_path):
    path = k.output_path(tmp_path / "rows")
    open(path, "a").write("1\n")  # noqa: SIM115
    assert path.read_text() == "1\n"


def test_opening_a_file_leaves_another_threads_tuple_alone(k, tmp_path):
    path = k.output_path(tmp_path / "rows")
    interval = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    try:
        with ThreadPoolExecutor() as pool:
            tuples = pool.submit(lambda: all(tuple(i for i in range(300)) for _ in range(5000)))
            while not tuples.done():
                open(path, "a").close()
            assert tuples.result()
    finally:
        sys.setswitchinterval(interval)


def test_a_stream_over_no_known_file_costs_no_look(k, tmp_path, monkeypatch):
    k.output_path(tmp_path / "rows")
    monkeypatch.delattr(gc, "get_objects")
    assert Tee(io.BytesIO()).writable()


@pytest.mark.parametrize("mode", ["a", "a+", "ab"])
def test_a_plain_open_lists_only_the_young_objects(k, tmp_path, monkeypatch, mode):
    path, get_objects = k.output_path(tmp_path / "rows"), gc.get_objects
    gc.collect()
    monkeypatch.setattr(gc, "get_objects", lambda generation: get_objects(generation))
    open(path, mode).close()


def test_a_class_of_files_can_be_defined_once_there_is_an_output(k, tmp_path):
    k.output_path(tmp_path / "rows")
    assert issubclass(type("Stream", (io.RawIOBase,), {}), io.IOBase)
