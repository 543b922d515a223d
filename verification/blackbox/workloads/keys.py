"""Chooses keys, and encodes values so that each identifies its write and reveals corruption."""

import base64
import bisect
import hashlib
import random
import re
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from threading import Lock

from blackbox.clients.positions import hash_tag

TAG_COUNT = 2048
MOVING_TAG_COUNT = 12
# These two bound the linearizability search, which is exponential in the pending operations of one key.
MAX_CONCURRENT_OPERATIONS = 4
MAX_UNKNOWN_WRITES = 2
MAX_OPERATIONS_PER_KEY = 300
TOKEN_PATTERN = re.compile(r"v[0-9]+([+*][0-9]{1,7})?")


def encode_value(token: str) -> str:
    """Pads `token` to about 100 bytes, 2 KiB (1 in 16) or 64 KiB (1 in 1,024).

    A suffix +N selects about N bytes, and *N as many that are pseudorandom.
    """
    if "*" in token:
        padding = hashlib.shake_128(token.encode()).digest(int(token.partition("*")[2]) // 4 * 3)
        return f"{token}|{base64.b64encode(padding).decode()}"
    checksum = zlib.crc32(token.encode())
    repeat_count = 8192 if checksum % 1024 == 0 else 256 if checksum % 16 == 0 else 12
    if "+" in token:
        repeat_count = int(token.partition("+")[2]) // 8
    return f"{token}|" + f"{checksum:08x}" * repeat_count


def decode_value(value: str | None) -> str | None:
    if value is None:
        return None
    token = value.partition("|")[0]
    is_intact = TOKEN_PATTERN.fullmatch(token) and value == encode_value(token)
    return token if is_intact else f"corrupt:{value[:60]}"


@dataclass
class Register:
    """A key that is overwritten until it is replaced by the next generation of its tag."""

    key: str
    pending_count: int = 0
    operation_count: int = 0
    unknown_count: int = 0

    def is_exhausted(self) -> bool:
        return self.unknown_count >= MAX_UNKNOWN_WRITES or self.operation_count >= MAX_OPERATIONS_PER_KEY


class KeySpace:
    def __init__(self, prefix: str) -> None:
        self.prefix = prefix
        self.tags = sorted((f"t{index}" for index in range(TAG_COUNT)), key=lambda tag: hash_tag(tag.encode()))
        self.positions = [hash_tag(tag.encode()) for tag in self.tags]
        self.registers: dict[str, Register] = {}
        self.write_once_keys: list[str] = []
        self.generation = 0
        self.lock = Lock()

    def choose_tag(self, generator: random.Random, moving_range: tuple[int, int]) -> str:
        """Sends half of the traffic to `moving_range`, a fifth to a few hot tags, and spreads the rest."""
        draw = generator.random()
        if draw < 0.5:
            first, last = (bisect.bisect_left(self.positions, position) for position in moving_range)
            index = first + (last - first) * generator.randrange(MOVING_TAG_COUNT) // MOVING_TAG_COUNT
        elif draw < 0.7:
            index = int(generator.paretovariate(1.0)) * 797
        else:
            index = generator.randrange(TAG_COUNT)
        return self.tags[index % TAG_COUNT]

    def create_key(self, kind: str, tag: str) -> str:
        self.generation += 1
        return f"{self.prefix}:{kind}:{{{tag}}}:{self.generation}"

    def create_unique_key(self, kind: str, tag: str) -> str:
        with self.lock:
            return self.create_key(kind, tag)

    @contextmanager
    def acquire_register(self, tag: str) -> Iterator[Register]:
        with self.lock:
            register = self.registers.get(tag)
            if not register or register.is_exhausted() or register.pending_count >= MAX_CONCURRENT_OPERATIONS:
                register = self.registers[tag] = Register(self.create_key("register", tag))
            register.pending_count += 1
            register.operation_count += 1
        yield register
        with self.lock:
            register.pending_count -= 1
