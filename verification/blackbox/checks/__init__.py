"""Pure functions from a record to its violations."""
