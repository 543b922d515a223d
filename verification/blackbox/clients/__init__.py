"""Clients and parsers for the public interfaces and formats."""
