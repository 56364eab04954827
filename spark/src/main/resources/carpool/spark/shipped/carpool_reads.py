"""Notes what a program's own Python code reads, so that a retry of its night can tell if that has changed.

A script logs each path with its version, for OwnReads.scala. Whatever has no version, or could read
without being seen here, is logged as "other". A worker only leaves word that it has read something.
"""

import atexit
import functools
import importlib.util
import itertools
import json
import os
import pathlib
import site
import stat
import sys
import sysconfig
import threading
import types
import zlib
import zoneinfo

import py4j
import pyspark
from py4j.java_gateway import JavaClass, JavaMember

FOLDER = os.path.dirname(os.path.abspath(__file__))
MAX_READS = 200
MAX_CHANGES = 100_000

# Libraries and the machine's own description count as software, and not as input.
INSTALLED = (
    sysconfig.get_path("stdlib"),
    sysconfig.get_path("platstdlib"),
    *site.getsitepackages(),
    site.getusersitepackages(),
    *pyspark.__path__,
    *py4j.__path__,
    *zoneinfo.TZPATH,
    *"/proc /sys /dev/null /dev/random /dev/urandom /dev/stdout /dev/stderr /etc/localtime".split(),
)

# These call the program's functions, which may be as plain as `open`.
CALL_FUNCTIONS = ("pyspark.util", "pyspark.worker", "pyspark.core.rdd")

# Native code raises no audit events. These modules leave it to Python to open files, but for what follows them.
PLAIN_NATIVE = tuple("numpy. pandas. _cyutility. pyarrow.lib. pyarrow._compute. google._upb. grpc. zstandard. yaml.".split())
ARROW_READERS = frozenset(
    "memory_map OSFile input_stream open_file open_stream RecordBatchFileReader RecordBatchStreamReader".split()
)
HIDDEN_READERS = "_dbm _gdbm grpc._channel multiprocessing.popen_spawn_posix multiprocessing.popen_forkserver".split()
PLAIN_JAVA_METHODS = frozenset("hadoopConfiguration set getLogger debug info warn error".split())

GIVE_TIMES = frozenset("stat lstat getmtime getctime getatime".split())
OWN_MODULES = frozenset(f"carpool_{name}" for name in "checks classes daemon keys reads spills".split())

stock_stat, stock_readlink = os.stat, os.readlink


def version(path):
    """As LocalPaths.scala writes it. A link's includes where it leads, since a program may go on from there."""
    found = version_of_target(path)
    try:
        return found and f"{stock_readlink(path)} -> {found}"
    except OSError:
        return found


def version_of_target(path):
    try:
        facts = stock_stat(path)
    except OSError:
        return "none"
    if stat.S_ISDIR(facts.st_mode):
        return "folder"
    return f"{facts.st_ino} {facts.st_ctime_ns // 1000} {facts.st_size}" if stat.S_ISREG(facts.st_mode) else None


def joined(path, folder=None):
    if isinstance(path, int):
        return os.readlink(f"/proc/self/fd/{path}")
    path = os.fsdecode(path)
    return os.path.join(joined(folder), path) if folder is not None and folder >= 0 else path


def absolute(path, folder=None):
    path = joined(path, folder)
    return os.path.realpath(path) if ".." in path.split("/") else os.path.abspath(path)


def is_within(path, folders):
    return any(path == folder or path.startswith(folder + "/") for folder in folders)


def names_in(code):
    inner = (names_in(part) for part in code.co_consts if isinstance(part, types.CodeType))
    return set(code.co_names).union(*inner)


def first_frame_outside():
    frame = sys._getframe()
    while frame.f_globals is globals():
        frame = frame.f_back
    return frame


def is_standard(frame):
    return str(frame.f_globals.get("__name__")).partition(".")[0] in sys.stdlib_module_names


def is_framework(module):
    return module.startswith(("pyspark.", "py4j.")) or module in OWN_MODULES


class Lookup:
    """Stands in for a function such as `os.stat`, which raises no audit event. Like that, it never binds as a method."""

    def __init__(self, name, watcher):
        self.watcher, self.stock = watcher, getattr(os, name)
        functools.update_wrapper(self, self.stock)
        self.__module__ = "os"

    def __call__(self, path, *arguments, **options):
        if isinstance(path, (str, bytes, os.PathLike)):
            self.watcher.handle(self.watcher.on_lookup, self.__name__, path, options.get("dir_fd"))
        return self.stock(path, *arguments, **options)

    def __reduce__(self):
        return self.__name__

    def install(self):
        for able in os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks, os.supports_effective_ids:
            if self.stock in able:
                able.add(self)
        setattr(os, self.__name__, self)


class Watcher:
    """Its `log` is called with a kind, a subject and a version. Python's threads and forks share it.

    `first_path` is `sys.path` as a script found it. It is None in a worker, whose path Spark extends.
    """

    def __init__(self, log, private, first_path=None):
        self.log, self.ignored, self.first_path = log, (*INSTALLED, *private), first_path
        self.module_path = [os.path.abspath(entry) for entry in sys.path[1:] if entry]
        self.versions, self.listed, self.changed, self.made = {}, set(), set(), set()
        self.thread, self.is_done = threading.local(), False
        self.handlers = {
            "open": self.on_open,
            "os.listdir": self.on_list,
            "os.scandir": self.on_scan,
            "os.chdir": lambda path: self.require_no_link(joined(path)),
            "os.mkdir": self.on_mkdir,
            "os.remove": self.change,
            "os.rmdir": self.change,
            "os.rename": self.on_rename,
            "os.truncate": lambda path, _: self.change(path),
            "import": self.on_import,
            "exec": self.on_exec,
            "socket.connect": self.on_network,
            "socket.sendto": self.on_network,
            "sqlite3.connect": lambda database: database == ":memory:" or self.other("a SQLite database"),
            "ctypes.dlopen": lambda name: name is None or self.other(f"the native library {name}"),
            **dict.fromkeys("subprocess.Popen os.system os.exec os.posix_spawn os.spawn".split(), self.on_process),
        }

    def install(self):
        def hook(event, arguments, handlers=self.handlers):
            if event in handlers:
                self.handle(handlers[event], *arguments)

        for name in "stat", "lstat", "access", "readlink":
            Lookup(name, self).install()
        if hasattr(pathlib, "_NormalAccessor"):  # In Python 3.10 it has its own reference.
            pathlib._NormalAccessor.stat = os.stat
            pathlib._NormalAccessor.readlink = os.readlink
        sys.addaudithook(hook)

    def handle(self, handler, *arguments):
        if self.is_done or getattr(self.thread, "is_busy", False):
            return
        self.thread.is_busy = True
        try:
            handler(*arguments)
        except Exception:
            self.other("something that could not be identified")
        finally:
            self.thread.is_busy = False

    def other(self, what):
        self.log("other", what, "")
        self.is_done = True

    def caller(self):
        """The nearest module that is neither this one nor in the standard library, or else `importlib`."""
        frame = sys._getframe()
        while frame:
            module = str(frame.f_globals.get("__name__"))
            if module.startswith(("importlib._bootstrap", "_frozen_importlib", "zipimport")):
                return "importlib"
            if module != __name__ and module.partition(".")[0] not in sys.stdlib_module_names:
                return module
            frame = frame.f_back
        return ""

    def is_input(self, path):
        if path in self.made or is_within(path, self.ignored):
            return False
        caller = self.caller()
        if caller == "importlib":
            return not is_within(path, self.module_path)
        return caller in CALL_FUNCTIONS or not is_framework(caller)

    def note(self, kind, path, found):
        if self.is_done:
            return
        if found is None:
            self.other(f"{path}, which is not a file")
        elif len(self.versions) + len(self.listed) > MAX_READS:
            self.other(f"over {MAX_READS} paths")
        else:
            self.log(kind, path, found)

    def require_no_link(self, path):
        """For a path that is only known from here on by where it led."""
        if os.path.realpath(path) != os.path.abspath(path) and self.is_input(os.path.realpath(path)):
            self.other(f"whatever the link in {path} leads to")

    def locate(self, path, folder=None):
        parts = joined(path, folder).split("/")
        for at in (at for at, part in enumerate(parts) if part == ".."):
            self.require_no_link("/".join(parts[:at]))
        return absolute(path, folder)

    def on_lookup(self, name, path, folder):
        """A folder's version has no times, since the program's own writes would change them."""
        frame = first_frame_outside()
        while frame.f_code.co_name in GIVE_TIMES and is_standard(frame):
            frame = frame.f_back
        path = self.locate(path, folder)
        if name in GIVE_TIMES and not is_standard(frame) and os.path.isdir(path) and self.is_input(path):
            self.other(f"the times of the folder {path}")
        else:
            self.read(path)

    def read(self, path, folder=None):
        path = self.locate(path, folder)
        if path not in self.versions and self.is_input(path):
            self.versions[path] = version(path)
            self.note("read", path, self.versions[path])

    def change(self, path, folder=None):
        """It is called before the change, so until now any other version is someone else's work."""
        path = absolute(path, folder)
        if path in self.changed or is_within(path, self.ignored):
            return
        found = version(path)
        if found == "none":
            self.made.add(path)
        self.changed.add(path)
        if self.versions.get(path, found) != found:
            self.other(f"{path}, which changed while it ran")
        elif len(self.changed) > MAX_CHANGES:
            self.other(f"over {MAX_CHANGES} files of its own")
        else:
            self.log("changed", path, "")

    def on_open(self, path, _, flags):
        if isinstance(path, int):
            return
        path = self.locate(path)
        if path.endswith(".pyc") and os.path.basename(os.path.dirname(path)) == "__pycache__":
            path = importlib.util.source_from_cache(path)
        if not flags & (os.O_WRONLY | os.O_TRUNC | os.O_EXCL):
            self.read(path)
        if flags & (os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC):
            self.change(path)

    def on_list(self, path):
        path = self.locate("." if path is None else path)
        if self.caller() != "importlib" and self.is_input(path):
            self.note_names(path)

    def note_names(self, folder):
        if folder not in self.listed:
            self.listed.add(folder)
            self.note("listed", folder, "/".join(os.listdir(folder)) if os.path.isdir(folder) else "")

    def on_scan(self, path):
        """An entry tells its size and time unseen. The standard library's own scans don't ask for those."""
        self.on_list(path)
        folder = absolute("." if path is None else path)
        if folder in self.listed and not is_standard(first_frame_outside()):
            for name in os.listdir(folder)[: MAX_READS + 1] if os.path.isdir(folder) else ():
                self.read(os.path.join(folder, name))

    def on_mkdir(self, path, _, folder):
        if version(absolute(path, folder)) == "none":
            self.change(path, folder)

    def on_rename(self, source, target, source_folder, target_folder):
        source, target = absolute(source, source_folder), absolute(target, target_folder)
        self.read(source)
        self.change(source)
        self.change(target)

    def on_import(self, name, native_file, *_):
        is_plain = name.partition(".")[0] in sys.stdlib_module_names or f"{name}.".startswith(PLAIN_NATIVE)
        if name in HIDDEN_READERS or native_file and not is_plain:
            self.other(f"whatever the module {name} has read")
        elif self.first_path is not None:
            # An import depends on which modules such a folder has, even if it finds none.
            for folder in map(self.locate, [entry for entry in sys.path if entry not in self.first_path]):
                if not is_within(folder, (*self.ignored, *self.module_path)):
                    self.note_names(folder)
                    packages = itertools.accumulate(name.split(".")[:-1], os.path.join, initial=folder)
                    for package in filter(os.path.isdir, packages):
                        self.note_names(package)

    def on_exec(self, code):
        if isinstance(code, types.CodeType) and not is_within(code.co_filename, INSTALLED):
            names = names_in(code)
            if names & ARROW_READERS and any(name.startswith("pyarrow") for name in names):
                self.other("whatever the module pyarrow has read")

    def on_network(self, *_):
        if not is_framework(self.caller()):
            self.other("its own network connection")

    def on_process(self, *_):
        self.other("whatever its subprocess has read")


def append(file, text, open=os.open):
    descriptor = open(file, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
    try:
        if os.write(descriptor, text.encode()) < len(text):
            raise OSError(f"No space left on device: {file}")
    finally:
        os.close(descriptor)


def install_in_script(log_file, launcher):
    """`launcher` is the globals of the code that starts the script. The log is in the program's own folder."""
    private = [FOLDER, os.path.dirname(log_file)]
    lock, checksum = threading.RLock(), 0
    os.register_at_fork(before=lock.acquire, after_in_parent=lock.release, after_in_child=lock.release)

    def log(*entry):
        nonlocal checksum
        line = json.dumps(entry) + "\n"
        with lock:
            append(log_file, line)
            checksum = zlib.crc32(line.encode(), checksum)

    @atexit.register
    def end():
        watcher.is_done = True
        with lock:
            log("end", str(checksum), "")

    watcher = Watcher(log, private, set(sys.path))

    def watch_calls(owner, name_of):
        def call(target, *arguments, stock=owner.__call__):
            caller = sys._getframe(1).f_globals
            if caller is not launcher and not is_framework(str(caller.get("__name__"))):
                if name_of(target) not in PLAIN_JAVA_METHODS:
                    watcher.handle(watcher.other, f"whatever its call of Java's {name_of(target)} has read")
            return stock(target, *arguments)

        owner.__call__ = call

    watch_calls(JavaMember, lambda method: method.name)
    watch_calls(JavaClass, lambda constructor: constructor._fqn)
    watcher.install()


def install_in_worker():
    """The word stays for all later tasks, since a module may keep what it has read. See Workspace.scala."""

    def log(kind, subject, _):
        if kind != "changed":
            append(os.path.join(FOLDER, ".read"), json.dumps(subject) + "\n")
            watcher.is_done = True

    watcher = Watcher(log, [FOLDER])
    watcher.install()
