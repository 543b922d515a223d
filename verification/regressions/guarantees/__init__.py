"""Cases that must pass, and that need their own namespaces."""
