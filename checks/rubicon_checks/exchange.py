"""A file store on the recorder, through which hosts copy a recovery's files to each other."""

import io
import tarfile
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

EXCHANGE_PORT = 7690


def serve_files(listen_ip: str) -> None:
    """Stores uploads in memory, until the process exits."""
    files: dict[str, bytes] = {}

    class Handler(BaseHTTPRequestHandler):
        def log_request(self, *_: object, **__: object) -> None:
            """A run has hundreds of requests, which would hide its report."""

        def do_PUT(self) -> None:
            files[self.path] = self.rfile.read(int(self.headers["content-length"]))
            self.send_response(200)
            self.end_headers()

        def do_GET(self) -> None:
            self.send_response(200 if self.path in files else 404)
            self.end_headers()
            self.wfile.write(files.get(self.path, b""))

    server = ThreadingHTTPServer((listen_ip, EXCHANGE_PORT), Handler)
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
