"""One module for each open bug, named after its id."""
