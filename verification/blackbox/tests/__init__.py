"""Unit tests that give the checks correct and broken records."""
