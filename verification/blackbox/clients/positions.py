"""Key positions (XXH64 with seed 0, which the standard library lacks) and chunk indexes."""

import re
import struct
from functools import cache

MASK = 2**64 - 1
PRIME_1, PRIME_2, PRIME_3 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9
PRIME_5 = 0x27D4EB2F165667C5


def rotate_left(value: int, bit_count: int) -> int:
    value &= MASK
    return (value << bit_count | value >> 64 - bit_count) & MASK


def hash_tag(tag: bytes) -> int:
    """Returns the XXH64 of a tag shorter than 8 bytes, which is all that the workloads use."""
    if len(tag) >= 8:
        raise ValueError(f"tag {tag!r} must be shorter than 8 bytes")
    state = PRIME_5 + len(tag)
    if len(tag) >= 4:
        state = rotate_left(state ^ struct.unpack_from("<I", tag)[0] * PRIME_1, 23) * PRIME_2 + PRIME_3
        tag = tag[4:]
    for byte in tag:
        state = rotate_left(state ^ byte * PRIME_5, 11) * PRIME_1
    state &= MASK
    state = (state ^ state >> 33) * PRIME_2 & MASK
    state = (state ^ state >> 29) * PRIME_3 & MASK
    return state ^ state >> 32


@cache
def get_position(key: str) -> int:
    tag = re.search(r"\{([^}]+)\}", key)
    return hash_tag((tag[1] if tag else key).encode())


def get_chunk_index(position: int, chunk_count: int) -> int:
    return position * chunk_count >> 64


def get_chunk_range(start: str, end: str, chunk_count: int) -> range:
    """Returns the indexes of the chunks between two inclusive hexadecimal positions."""
    return range(get_chunk_index(int(start, 16), chunk_count), get_chunk_index(int(end, 16), chunk_count) + 1)
