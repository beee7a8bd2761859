"""Workloads at every isolation level, each with its own check of the recorded replies."""
