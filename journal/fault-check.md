# The independent fault check
