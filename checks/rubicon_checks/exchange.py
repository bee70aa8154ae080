"""A file store on the recorder, through which hosts copy their operators' files to each other."""

import io
import tarfile
import threading
import time
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

EXCHANGE_PORT = 7690
UPLOAD_DIRECTORY = "uploads"
# How long a download waits for an upload that another host makes in the same step.
UPLOAD_TIMEOUT_S = 10


def store_upload(run_directory: Path, name: str, content: bytes) -> None:
    partial_file = run_directory / UPLOAD_DIRECTORY / f"partial-{name}"
    partial_file.parent.mkdir(exist_ok=True)
    partial_file.write_bytes(content)
    partial_file.replace(partial_file.with_name(name))


def serve_files(listen_ip: str, run_directory: Path) -> None:
    """Serves until the process exits."""

    class Handler(BaseHTTPRequestHandler):
        def log_request(self, *_: object, **__: object) -> None:
            """A run has hundreds of requests, which would hide its report."""

        def do_PUT(self) -> None:
            content = self.rfile.read(int(self.headers["content-length"]))
            store_upload(run_directory, Path(self.path).name, content)
            self.send_response(200)
            self.end_headers()

        def do_GET(self) -> None:
            path = run_directory / UPLOAD_DIRECTORY / Path(self.path).name
            deadline = time.monotonic() + UPLOAD_TIMEOUT_S
            while not (is_found := path.is_file()) and time.monotonic() < deadline:
                time.sleep(0.02)
            self.send_response(200 if is_found else 404)
            self.end_headers()
            self.wfile.write(path.read_bytes() if is_found else b"")

    class Server(ThreadingHTTPServer):
        request_queue_size = 64

    server = Server((listen_ip, EXCHANGE_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def send_request(address: str, name: str, body: bytes | None) -> bytes:
    connection = HTTPConnection(address, EXCHANGE_PORT, timeout=15)
    connection.request("PUT" if body else "GET", f"/{name}", body)
    with connection.getresponse() as response:
        if response.status != 200:
            raise FileNotFoundError(f"the recorder at {address} has no upload named {name}")
        return response.read()


def upload_path(address: str, name: str, path: Path) -> None:
    """Stores the file or directory at `path` under `name`, without symbolic links."""
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        archive.add(path, path.name, filter=lambda member: None if member.issym() else member)
    send_request(address, name, buffer.getvalue())


def download_path(address: str, name: str, parent_directory: Path) -> None:
    """Writes the upload `name` into `parent_directory`, with its original file name."""
    with tarfile.open(fileobj=io.BytesIO(send_request(address, name, None))) as archive:
        archive.extractall(parent_directory, filter="data")
