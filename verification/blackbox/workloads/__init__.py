"""Seeded workloads. They record requests and replies, and judge nothing."""
