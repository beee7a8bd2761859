"""Compares Holdfast with PostgreSQL 18 on untuned workloads. See bench/README.md."""
