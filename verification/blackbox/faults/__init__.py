"""Local clusters and the faults that are injected into them."""
