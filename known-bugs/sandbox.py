"""Usage: sandbox.py SCRATCH COMMAND...

The first process of the PID and mount namespaces in which `run` starts a script. It exits with the command's
status, or as soon as its standard input is closed. The kernel then kills every process that the command has left.
"""
import os
import select
import shutil
import signal
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TMP = Path("/tmp").resolve()


def mount(*words):
    subprocess.run(["mount", *words], check=True)


def isolate_files(scratch):
    """Makes the build read-only and /tmp private. Both get files that are named after process ids, which repeat between namespaces."""
    mount("--bind", ROOT / "build", ROOT / "build")
    mount("-o", "remount,bind,ro", ROOT / "build")
    needed = [ROOT, sys.prefix, sys.base_prefix, Path.home(), os.environ.get("JAVA_HOME") or shutil.which("java") or "/"]
    paths = [Path(path).resolve() for path in needed]
    for name in {path.relative_to(TMP).parts[0] for path in paths if TMP in path.parents and path.exists()}:
        (scratch / name).mkdir()
        mount("--rbind", TMP / name, scratch / name)
    mount("--rbind", scratch, TMP)
    os.environ["TMPDIR"] = str(TMP)


def main(scratch, *command):
    if os.getpid() != 1:
        sys.exit("sandbox.py must be the first process of a PID namespace.")
    os.setsid()
    # A shell's background job ignores these signals, and so would the commands that a script interrupts.
    for ignored in signal.SIGINT, signal.SIGQUIT, signal.SIGHUP:
        signal.signal(ignored, signal.SIG_DFL)
    isolate_files(Path(scratch))
    script = subprocess.Popen(command, stdin=subprocess.DEVNULL, cwd=ROOT)
    while not select.select([sys.stdin], [], [], 0.1)[0]:
        # Orphans become this process's children, and look alive until they are reaped.
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if ended[0] == script.pid:
                return os.waitstatus_to_exitcode(ended[1])
    return 2


sys.exit(main(*sys.argv[1:]))
