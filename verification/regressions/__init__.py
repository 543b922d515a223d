"""Tests of the open bugs, which are expected to fail. See README.md."""
