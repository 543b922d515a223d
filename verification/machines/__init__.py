"""The main job on separate machines: see docs/performance.md."""
