"""Generates SQL from a seed, and compares Holdfast's answers with PostgreSQL's."""
