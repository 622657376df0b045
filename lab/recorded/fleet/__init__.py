"""The parts of copies.py."""
