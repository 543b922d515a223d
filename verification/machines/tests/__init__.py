"""Tests of the checks that a run on separate machines adds."""
