"""Controls local Holdfast clusters, for the demo and the tests."""
