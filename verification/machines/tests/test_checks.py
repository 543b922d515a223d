"""Gives the comparison of rows and the check of cuts inputs with planted errors."""

import unittest

from blackbox.record import Json
from machines.comparison import compare_digests, digest_row, format_range
from machines.cuts import check_cut

ROW_A, ROW_B = b'{"key":"a","value":"1"}\n', b'{"key":"b","value":"2"}\n'
INSERTS = [{"key": key, "sent": sent, "acknowledged": sent + 1} for key, sent in (("a", 10), ("b", 12), ("c", 12.5), ("d", 15))]


def compare_rows(expected: list[bytes], actual: list[bytes]) -> Json:
    return compare_digests(map(digest_row, expected), map(digest_row, actual))


class ComparisonTest(unittest.TestCase):
    def test_equal_rows_pass_in_any_order(self) -> None:
        self.assertTrue(compare_rows([ROW_A, ROW_B], [ROW_B, ROW_A])["passed"])

    def test_wrong_missing_or_repeated_row_fails(self) -> None:
        for actual, counts in ([ROW_A, ROW_B.replace(b"2", b"3")], (1, 1)), ([ROW_A], (1, 0)), ([ROW_A, ROW_B, ROW_B], (0, 1)):
            result = compare_rows([ROW_A, ROW_B], actual)
            self.assertEqual((result["passed"], result["missing_count"], result["unexpected_count"]), (False, *counts))

    def test_empty_source_fails(self) -> None:
        self.assertFalse(compare_rows([], [])["passed"])

    def test_ranges_partition_the_positions(self) -> None:
        self.assertEqual([format_range(index, 2) for index in range(2)], ["0000000000000000..8000000000000000", "8000000000000000..100%"])


class CutTest(unittest.TestCase):
    def test_concurrent_inserts_are_saved_in_either_order(self) -> None:
        for saved_keys in "a", "ab", "ac", "abc":
            self.assertTrue(check_cut(INSERTS, set(saved_keys), 0, 20)["passed"], saved_keys)

    def test_later_insert_without_an_earlier_one_fails(self) -> None:
        for saved_keys in "b", "abd":
            self.assertFalse(check_cut(INSERTS, set(saved_keys), 0, 20)["passed"], saved_keys)

    def test_instant_outside_the_job_fails(self) -> None:
        self.assertFalse(check_cut(INSERTS, {"a"}, 14, 20)["passed"])
        self.assertFalse(check_cut(INSERTS, {"a", "b"}, 0, 11)["passed"])

    def test_history_without_inserts_on_both_sides_fails(self) -> None:
        for saved_keys in "", "abcd":
            self.assertFalse(check_cut(INSERTS, set(saved_keys), 0, 20)["passed"], saved_keys)
