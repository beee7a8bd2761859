"""The commands of bench/fleet, which measures a fleet on separate machines."""
