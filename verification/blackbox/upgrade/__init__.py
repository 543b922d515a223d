"""A rolling upgrade from the previous release, with a rollback. scripts/test-upgrade runs it."""
