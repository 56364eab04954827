"""Ports for the servers that tests start."""

import socket

_reservations: list[socket.socket] = []


def reserve_port() -> int:
    """Until this process ends, the kernel gives the port to nobody who asks for any free one.

    A server that names it can still listen there, since Java's set SO_REUSEADDR too.
    """
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    _reservations.append(reservation)
    return int(reservation.getsockname()[1])
