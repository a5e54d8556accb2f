import contextlib
import errno
import os
import subprocess
import uuid


class Hold:
    """Keeps runs of the Python sample from ending, for tests that would otherwise race a sleep.

    A run that is sent `event` makes a file in its /tmp, and goes on until that is gone.
    """

    def __init__(self):
        self.event = {"hold": uuid.uuid4().hex}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.release()

    @property
    def runs(self):
        return len(self._files())

    @property
    def pids(self):
        """One of each run's processes."""
        return [int(file.split("/")[2]) for file in self._files()]

    def touch(self, name):
        """Makes a file in each run's /tmp, as its own user. In a clone's, this machine's root has no ID to own one."""
        for file in self._files():
            owner, folder = os.stat(file), os.path.dirname(file)
            subprocess.run(["touch", name], cwd=folder, user=owner.st_uid, group=owner.st_gid, check=True)

    def release(self):
        for file in self._files():
            try:
                os.unlink(file)
            except (FileNotFoundError, ProcessLookupError):
                pass  # Its sandbox has just died.
            except OSError as error:
                if error.errno != errno.EROFS:
                    raise
                # That process has just given up its view of /tmp, but another of the sandbox's may have one.
                return self.release()

    def _files(self):
        """One for each sandbox, however many processes it has."""
        files = {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                status = os.stat(file := f"/proc/{pid}/root/tmp/{self.event['hold']}")
                files[status.st_dev, status.st_ino] = file
        return files.values()
