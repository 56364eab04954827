import os
import tempfile
import time


def hold(folder):
    """Returns once the test has tried every socket that is open now."""
    descriptor, path = tempfile.mkstemp(dir=folder)
    os.close(descriptor)
    while os.path.exists(path):
        time.sleep(0.05)
