"""The benchmark of jobs on six servers: see docs/performance.md."""
