"""Connections that many threads share, each sending without waiting for the others' replies."""

import contextlib
import socket
import struct
import threading
from concurrent.futures import Future

import bson
from pymongo.errors import AutoReconnect, OperationFailure
from raw_wire import message

SILENCE_SECONDS = 10  # Then the connection is given up.


class _Connection:
    def __init__(self, host, multiplex):
        name, port = host.rsplit(":", 1)
        self._socket = socket.create_connection((name, int(port)), SILENCE_SECONDS)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._awaited = {}  # By request id, in the order sent.
        self.broken = False
        threading.Thread(target=self._receive, daemon=True).start()
        self.send({"multiplex": multiplex, "$db": "admin"})

    def send(self, body):
        """One thread at a time. The future gives the reply, and whether it overtook another."""
        data, future = message(body), Future()
        self._awaited[struct.unpack_from("<i", data, 4)[0]] = future
        try:
            self._socket.sendall(data)
        except OSError:
            self.broken = True
            raise
        return future

    def _receive(self):
        with contextlib.suppress(OSError, struct.error), self._socket.makefile("rb") as stream:
            while True:
                length, _, answers, _ = struct.unpack("<iiii", stream.read(16))
                if len(payload := stream.read(length - 16)) < length - 16:
                    break
                overtook = answers != list(self._awaited)[0]
                self._awaited.pop(answers).set_result((bson.decode(payload[5:]), overtook))
        self.broken = True
        self._socket.close()
        for future in list(self._awaited.values()):
            future.set_exception(ConnectionResetError())


class Pipes:
    """One connection to each member. With `multiplex` its requests overlap; else they queue."""

    def __init__(self, hosts, multiplex):
        self.hosts, self._multiplex = hosts, multiplex
        self._connections = {}
        self._locks = {host: threading.Lock() for host in hosts}

    def ask(self, host, body, event, timeout):
        """Fills in `event` and raises errors as a recorded driver does."""
        try:
            reply, overtook = self.send(host, body).result(timeout)
        except OSError as error:
            raise AutoReconnect(repr(error)) from error
        assert self._multiplex or not overtook, f"{host} answered out of turn"
        if not reply["ok"]:
            event["errorLabels"] = reply.get("errorLabels", [])
            raise OperationFailure(reply["errmsg"], reply["code"], reply)
        stamp = reply["operationTime"]
        event.update(member=host, position=stamp.time << 32 | stamp.inc, overtook=overtook)
        return reply

    def send(self, host, body):
        with self._locks[host]:
            if host not in self._connections or self._connections[host].broken:
                self._connections[host] = _Connection(host, self._multiplex)
            return self._connections[host].send(body)
