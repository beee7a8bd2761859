"""The scenarios of bench/stalls."""
