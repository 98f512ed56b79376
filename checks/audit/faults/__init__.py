"""One function for each kind of fault. It injects the fault, holds it, and undoes it."""
