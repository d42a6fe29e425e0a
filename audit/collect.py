"""Copies the records of separate machines to one of them, over TCP."""

import shutil
import socket
import tarfile
from pathlib import Path

COLLECTION_PORT = 7477


def send_record(directory: Path, address: str) -> None:
    with socket.create_connection((address, COLLECTION_PORT)) as connection:
        with connection.makefile("wb") as stream, tarfile.open(fileobj=stream, mode="w|") as archive:
            for path in directory.iterdir():
                archive.add(path, path.name, recursive=False)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)  # Returns when the collector has written the files.


def collect_records(directory: Path, record_count: int) -> None:
    directory.mkdir(parents=True)
    with socket.create_server(("0.0.0.0", COLLECTION_PORT), backlog=record_count) as server:
        for _ in range(record_count):
            with server.accept()[0] as connection, connection.makefile("rb") as stream:
                with tarfile.open(fileobj=stream, mode="r|") as archive:
                    for member in archive:
                        if member.isfile() and (source := archive.extractfile(member)):
                            with (directory / Path(member.name).name).open("wb") as file:
                                shutil.copyfileobj(source, file)
                stream.read()  # Unread padding would reset the connection.
