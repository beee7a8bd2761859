"""A black-box test of the promises of Holdfast, written from its documentation alone."""
