"""The program behind scripts/test: `stages` says what runs, and `scheduler` runs it in parallel."""
