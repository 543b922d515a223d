"""Reads version 2 of the snapshot format in docs/reference/formats.md. Checksums are left to `verify`."""

import struct
from collections.abc import Iterator
from io import BytesIO
from pathlib import Path
from typing import IO, Any

from blackbox.record import Json


def read_fields(stream: IO[bytes], layout: str) -> tuple[Any, ...]:
    return struct.unpack(">" + layout, stream.read(struct.calcsize(">" + layout)))


def read_string(stream: IO[bytes]) -> str:
    return stream.read(read_fields(stream, "H")[0]).decode()


def read_blocks(path: Path) -> Iterator[tuple[bytes, bytes]]:
    with path.open("rb") as stream:
        if read_fields(stream, "8sI") != (b"SFSNAPSH", 2):
            raise ValueError(f"{path} is not a version 2 snapshot")
        block_type = b""
        while block_type != b"T":
            block_type, length = read_fields(stream, "cI")
            yield block_type, stream.read(length + 4)[:-4]


def read_header(path: Path) -> Json:
    stream = BytesIO(next(read_blocks(path))[1])
    read_string(stream)
    shard, _, chunk_count, map_version, _ = read_fields(stream, "IIIQQ")
    stop_ids = [read_string(stream) for _ in range(read_fields(stream, "I")[0])]
    ranges = [list(read_fields(stream, "II")) for _ in range(read_fields(stream, "I")[0])]
    return dict(shard=shard, chunk_count=chunk_count, map_version=map_version, stop_ids=stop_ids, ranges=ranges)


def read_rows(path: Path) -> Iterator[tuple[str, str]]:
    for block_type, payload in read_blocks(path):
        stream = BytesIO(payload)
        while block_type == b"R" and stream.tell() < len(payload):
            key_length, value_length = read_fields(stream, "HI")
            yield stream.read(key_length).decode("latin-1"), stream.read(value_length).decode("latin-1")
